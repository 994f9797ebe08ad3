/**
 * The load generator. docs/operators/load.md describes its use.
 *
 * <h2>Capacity</h2>
 *
 * <p>A process has space for the unanswered requests of at least 0.15 s of the burst, and for at
 * most 4,000,000. A shard may take as much of it as remains free. Beyond that, only its own new
 * orders are postponed, so a hot or dead shard does not delay the others. A cancel that then finds
 * no order waits too. All requests wait once 32,000,000 orders are postponed.
 *
 * <p>The rising IDs of a firm have gaps, because the firms of one thread share a counter. Memory
 * follows the resting orders and the requests in flight, not the length of the run.
 */
package com.rivanne.load;
