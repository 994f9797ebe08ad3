/**
 * Verifies the answers of a run.
 *
 * <h2>The checks</h2>
 *
 * <table>
 *   <caption>The checks</caption>
 *   <tr><th>Check<th>Method
 *   <tr><td>Each request has exactly one final result, and a retry repeats it<td>Exact, for each
 *       request
 *   <tr><td>No order is overfilled, filled after it ended, or created twice<td>Exact, for each
 *       order of this run, across replaces
 *   <tr><td>Each instrument's fill sequence has no gap or repeat<td>64-bit digest for each
 *       instrument
 *   <tr><td>Both sides of each fill agree on epoch, price, quantity and side<td>64-bit digest for
 *       each instrument
 *   <tr><td>In each epoch, the ledger's nets equal those of the received fills<td>64-bit digest,
 *       weighted by firm and asset
 *   <tr><td>An opening auction rejects no order. Each instrument uncrosses in one epoch at one
 *       price, within the limits, and leaves no better limit and no crossed book.<td>Exact, for
 *       each price level of this run
 * </table>
 */
package com.rivanne.load.verification;
