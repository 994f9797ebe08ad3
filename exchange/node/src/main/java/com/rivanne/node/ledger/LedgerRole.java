package com.rivanne.node.ledger;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.codec.ByteReader;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.replication.GroupPolicy;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.StateMachineFactory;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.storage.Directory;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything that a ledger node does besides replication. Construct it on its event loop. */
public final class LedgerRole implements StateMachineFactory {
  // A byte of the ledger's log costs about an eighth of a shard's, and no order waits on its loop;
  // see journal/decisions/settlement/ledger-scaling.md. Followers serve nets. The connectivity
  // delay also covers the
  // skew of reconnects, and is affordable because trading continues for 10 s without settlement.
  private static final GroupPolicy GROUP_POLICY = new GroupPolicy(16, true, 2000);
  private static final int BUILD_WORKER_COUNT = 2;

  private final LedgerContext context;
  private final NetsService netsService;

  public LedgerRole(
      Host host,
      int loopIndex,
      ClusterView config,
      NodeConfig node,
      LedgerConfig ledgerConfig,
      List<Credential> initialCredentials,
      ClusterClock clock) {
    EventLoop loop = host.getEventLoops().get(loopIndex);
    Executor nettingWorker = host.createWorker(node.name() + "-netting", WorkerKind.DEDICATED);
    context =
        new LedgerContext(
            loop,
            nettingWorker,
            IntStream.range(0, BUILD_WORKER_COUNT)
                .mapToObj(
                    index ->
                        host.createWorker(node.name() + "-build-" + index, WorkerKind.DEDICATED))
                .toList(),
            new SettlementLinks(loop, config, host.isOversubscribed()),
            new GatewayProber(loop),
            ledgerConfig,
            initialCredentials,
            config.getConfig().clusterId(),
            clock);
    netsService = new NetsService(loop);
    host.listen(loopIndex, ServiceId.LEDGER, netsService);
    host.listen(loopIndex, ServiceId.GATEWAY_PROBE, context.gateways());
  }

  /** Returns the last epoch that this replica has applied, or 0 while it is being restored. */
  public long getSettledEpoch() {
    return netsService.getSettledEpoch();
  }

  /** Returns which step of the schedule is late and why, if this replica leads, or else null. */
  public @Nullable String describeLateStep() {
    return netsService.describeLateStep();
  }

  /** Returns the version of the time zone rules that the schedule needs, or an empty string. */
  public String getZoneRulesVersion() {
    return netsService.getZoneRulesVersion();
  }

  @Override
  public GroupPolicy getGroupPolicy() {
    return GROUP_POLICY;
  }

  @Override
  public StateMachine restoreMachine(
      Replica replica, Directory retainedFiles, @Nullable ByteReader state) {
    return new LedgerStateMachine(context, netsService, replica, retainedFiles, state);
  }
}
