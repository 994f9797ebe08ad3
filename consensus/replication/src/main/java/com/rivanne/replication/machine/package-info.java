/**
 * Restores, runs, snapshots and replaces a replica's state machine, and compares it with its peers.
 */
package com.rivanne.replication.machine;
