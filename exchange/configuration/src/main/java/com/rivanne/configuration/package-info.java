/**
 * The files of a cluster directory: configuration, instruments and credentials.
 *
 * <h2>Owners, links and mounts</h2>
 *
 * <table>
 *   <caption>Owners, links and mounts</caption>
 *   <tr><th>Case<th>Rule
 *   <tr><td>A configuration, credential or export file is rewritten<td>It keeps its owner, group
 *       and mode. Another user than its owner or root is refused if a reader could lose access.
 *   <tr><td>That file is a symbolic link<td>Its target is replaced, so the target's directory must
 *       be writable. Root follows a user's link only to that user's file.
 *   <tr><td>Root creates a file or directory in another user's directory<td>It gets that
 *       directory's owner and group. A new cluster or backup directory itself stays root's.
 *   <tr><td>A command needs an empty directory<td>It ignores {@code lost+found} and directories
 *       without files, as on new mounts.
 *   <tr><td>The file system has no size, as {@code ramfs}<td>It never counts as full.
 * </table>
 *
 * <h2>Generated files and keys</h2>
 *
 * <table>
 *   <caption>Generated files and keys</caption>
 *   <tr><th>File or key<th>Meaning
 *   <tr><td>{@code unformatted}<td>Exists until this machine's data directories are created
 *   <tr><td>{@code unformatted-NODE}<td>Left by the first {@code up} for each unnamed node that is
 *       local only by its loopback {@code listen_address}. {@code up NODE} or {@code format NODE}
 *       then formats it once.
 *   <tr><td>{@code .layout}<td>A copy of the facts that must not change, which each machine writes
 *       when it first uses the files. A later edit is compared with it. {@code up} without node
 *       names removes from it the instruments that no shard has.
 *   <tr><td>{@code initial_instrument_count}<td>The instruments at the creation, which {@code
 *       .layout} protects from the first start. {@code up} without node names takes it from the
 *       shards if it is missing or wrong.
 *   <tr><td>{@code nodes[].incarnation}<td>How often {@code replace} has replaced the node; 0 by
 *       default. A rise applies at once.
 *   <tr><td>{@code nodes[].replacement_id}<td>A random number that {@code replace} writes together
 *       with {@code incarnation}, and that peers compare
 *   <tr><td>{@code nodes[].removed}<td>{@code true}, as the only key, keeps the index of a removed
 *       node.
 * </table>
 */
package com.rivanne.configuration;
