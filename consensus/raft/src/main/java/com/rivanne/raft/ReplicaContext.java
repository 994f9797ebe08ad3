package com.rivanne.raft;

/** The parts of a replica that outlive its roles. */
record ReplicaContext(
    RaftConfig config, RaftLog log, WriteTracker writes, LocalState local, RaftOutput output) {}
