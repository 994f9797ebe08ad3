/**
 * Trades on a cluster, and records all that its clients send and receive.
 *
 * <h2>A record</h2>
 *
 * <p>The traders send every kind of request, with retries of any age, and every 3 s one client
 * restarts from its stored cursor. At the end, every {@code unknown} request is resolved, and a new
 * reader reads all events again.
 *
 * <p>A record is gzip-compressed JSON lines: {@code {"format":"rivanne-record","version":1}}, then
 * one {@code com.rivanne.verification.event.Event} on each line.
 */
package com.rivanne.verification.recorder;
