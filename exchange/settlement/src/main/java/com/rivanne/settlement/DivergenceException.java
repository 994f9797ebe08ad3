package com.rivanne.settlement;

/**
 * Committed states contradict each other, which no fault within the fault model can cause. It is
 * never caught: the node stops, so that nothing is settled twice, dropped or revised.
 *
 * <table>
 *   <caption>The messages</caption>
 *   <tr><th>Message<th>Node that stops<th>Cause
 *   <tr><td>{@code shard S has two histories through epoch E}<td>ledger leader<td>A majority of the
 *       shard disagrees with the ledger on its fills.
 *   <tr><td>{@code this replica's fills of epoch E}<td>that shard replica<td>Its fills changed in
 *       memory after the seal. The ledger asks another replica.
 *   <tr><td>{@code shard S has lost committed state}<td>shard leader<td>The ledger settled an epoch
 *       that a linearizable read shows as unsealed.
 *   <tr><td>{@code the ledger has lost committed state}<td>ledger leader<td>A shard saw an epoch
 *       settle that a linearizable read shows as unsettled.
 *   <tr><td>{@code epoch E was refused}<td>ledger leader<td>Its own proposal failed a check of the
 *       ledger. The next leader nets the epoch again.
 * </table>
 */
public final class DivergenceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DivergenceException(String message) {
    super(message);
  }
}
