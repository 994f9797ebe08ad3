/**
 * Recomputes the nets from the fills, and compares the replicas.
 *
 * <h2>Independence and memory</h2>
 *
 * <p>The audit shares the row decoder with the ledger, but neither its netting nor its hashing. It
 * does not compare order books or indexes. Memory is bounded by 12 batches of about 200,000 fills
 * or one epoch.
 */
package com.rivanne.audit;
