/**
 * The commands of docs/operators/topology.md.
 *
 * <h2>Revisions</h2>
 *
 * <p>Each machine changes only the revision, the shards, the labels and the added or removed nodes
 * in its own copy of {@code cluster.toml}. A node that was down, and an operator's directory on any
 * host, get the latest revision from the ledger nodes within a second of reaching one. Gateways,
 * the ledger, {@code status}, {@code audit} and {@code fills} follow without a restart.
 *
 * <p>A node that cannot write the revision, as on a full disk, causes a warning and counts as one
 * that does not answer. A matching node or gateway still uses the revision, a gateway also any
 * replacement, and writes it once it can. The command's own directory gets a revision only once a
 * majority of the ledger nodes has it, or from a node. A directory whose revision differs from the
 * ledger nodes' revision of the same number can publish nothing. Each command first fetches the
 * replacements and appended gateways that its directory has missed.
 *
 * <p>A command that moves a replica returns once the old node has deleted its copy, unless that
 * node is down. After 60 s without that deletion, it warns and succeeds. If the order of one
 * shard's moves matters to the zone rule, each move gets a revision of its own.
 */
package com.rivanne.cli.topology;
