/**
 * The protocol of a link: one connection from a gateway loop to {@code ServiceId.SHARD} on a
 * matching loop, which carries every shard of that loop.
 *
 * <p>Each frame is one message. The receiver reads its {@link
 * com.rivanne.cluster.shard.ShardMessageType} and passes the rest to that type's decoder. Batches,
 * results and reports use reusable holders; the infrequent messages are records.
 */
package com.rivanne.cluster.shard;
