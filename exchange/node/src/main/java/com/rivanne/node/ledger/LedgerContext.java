package com.rivanne.node.ledger;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * The parts of a ledger node that outlive its state machines and terms.
 *
 * @param nettingWorker folds deltas and builds chunks, so that the loop is free for Raft
 * @param buildWorkers help the netting worker to pack and check the partitions of a large epoch
 */
record LedgerContext(
    EventLoop loop,
    Executor nettingWorker,
    List<Executor> buildWorkers,
    SettlementLinks links,
    GatewayProber gateways,
    LedgerConfig config,
    List<Credential> initialCredentials,
    UUID clusterId,
    ClusterClock clock) {}
