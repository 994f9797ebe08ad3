/**
 * The interfaces between a state machine and its Raft group.
 *
 * <h2>Packages</h2>
 *
 * <p>From the lowest: {@code disk}, {@code peer}, {@code leadership}, {@code loop}, {@code
 * snapshot}, {@code machine}, {@code host}.
 */
package com.rivanne.replication;
