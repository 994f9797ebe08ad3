/**
 * A shard's deltas, their netting, and the ledger's state and files.
 *
 * <h2>Hashes</h2>
 *
 * <p>Each epoch with fills has a SHA-256 hash over the previous such hash, its number, the SHA-256
 * of its rows, and its fill ranges. Epochs without fills leave the hash unchanged.
 *
 * <h2>Reading nets</h2>
 *
 * <p>Gateways and the operator read from any ledger replica, with the messages of {@code
 * com.rivanne.cluster.ledger}. A page of nets waits for its epoch to settle, and can end inside an
 * epoch but never inside a firm. Only the leader's answer about the last settled epoch is
 * linearizable.
 *
 * <p>A firm's cash comes first, then its instruments by shard and ID. Changes of zero have no row.
 * {@code NetsWriter} documents the row encoding of pages and hashes, and {@code PackedRows} the
 * denser one of the log and the epoch store.
 *
 * <p>The epoch store keeps the rows in checksummed, append-only files that are identical on all
 * replicas, and the latest 64 MiB in memory. Epochs without fills take no space. One page scans
 * about 32 MiB at most, on a worker. Blocks are keyed by epoch and firm, so a read for one firm
 * takes one block of 10 to 20 KiB from each epoch.
 */
package com.rivanne.settlement;
