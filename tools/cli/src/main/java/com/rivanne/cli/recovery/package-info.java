/**
 * The commands of docs/operators/recovery.md.
 *
 * <h2>Replacing a node</h2>
 *
 * <p>{@code replace} first fetches earlier replacements from the running nodes. It then announces
 * the new {@code address}, a higher {@code incarnation} and a random {@code replacement_id}. If any
 * node has recorded a conflicting replacement, the command exits with 1 and starts nothing.
 *
 * <p>The edit of {@code cluster.toml} keeps comments and line endings, and is parsed before it
 * replaces the file. If a value cannot be edited, such as a multi-line string, the command says so
 * and the file stays as it is.
 */
package com.rivanne.cli.recovery;
