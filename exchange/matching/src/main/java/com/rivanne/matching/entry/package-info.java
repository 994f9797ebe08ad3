/**
 * The encoding of a shard's entries of requests.
 *
 * <h2>Size</h2>
 *
 * <p>A request with a numeric ID takes about 11 bytes of an entry, and one with a text ID about 10
 * plus the characters that differ from its client's previous ID. {@code RowFormat} has the layout,
 * and {@code StreamAliases} says how clients are numbered.
 */
package com.rivanne.matching.entry;
