package com.rivanne.peerbenchmarks;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.RouteTable;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.CliOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.cli.CliClientServiceImpl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * SOFAJRaft with its default RocksDB log and pipelined replication. A server's groups share an RPC
 * server and timers. Election priorities spread the leaders evenly.
 */
final class JraftPeer implements Peer {
  private static final int LEADER_TIMEOUT_S = 120;
  private static final int RPC_TIMEOUT_MS = 5000;
  private static final int POLL_INTERVAL_MS = 100;

  /** Long enough that an overloaded leader is not deposed. */
  private static final int ELECTION_TIMEOUT_MS = 3000;

  private final int groupCount;
  private final Path directory;
  private final PortRange ports;
  private final List<CliClientServiceImpl> clients = new ArrayList<>();

  JraftPeer(int groupCount, Path directory, PortRange ports) {
    this.groupCount = groupCount;
    this.directory = directory;
    this.ports = ports;
  }

  @Override
  public void startServer(int serverIndex) throws IOException {
    RpcServer server =
        RaftRpcServerFactory.createRaftRpcServer(createPeerId(0, serverIndex).getEndpoint());
    List<Node> nodes = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      NodeOptions options = createNodeOptions(group, serverIndex);
      PeerId peerId = createPeerId(group, serverIndex);
      nodes.add(
          new RaftGroupService(formatGroupId(group), peerId, options, server, true).start(false));
    }
    server.registerProcessor(new JraftBatchProcessor(nodes));
    if (!server.init(null)) {
      throw new IOException("cannot listen on " + ports.formatEndpoint(0, serverIndex, 0));
    }
  }

  @Override
  public List<GroupConnection> connectToGroups(List<Integer> groups)
      throws InterruptedException, TimeoutException {
    CliClientServiceImpl client = new CliClientServiceImpl();
    client.init(new CliOptions());
    clients.add(client);
    List<GroupConnection> connections = new ArrayList<>();
    for (int group : groups) {
      PeerId leader = waitForLeader(client, group);
      connections.add(new JraftConnection(client.getRpcClient(), leader.getEndpoint(), group));
    }
    return connections;
  }

  @Override
  public void closeConnections() {
    clients.forEach(CliClientServiceImpl::shutdown);
  }

  private PeerId waitForLeader(CliClientServiceImpl client, int group)
      throws InterruptedException, TimeoutException {
    RouteTable routes = RouteTable.getInstance();
    String groupId = formatGroupId(group);
    routes.updateConfiguration(groupId, createConfiguration(group));
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(LEADER_TIMEOUT_S);
    while (!routes.refreshLeader(client, groupId, RPC_TIMEOUT_MS).isOk()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new TimeoutException(groupId + " has no leader after " + LEADER_TIMEOUT_S + " s");
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    return routes.selectLeader(groupId);
  }

  private NodeOptions createNodeOptions(int group, int serverIndex) throws IOException {
    Path groupDirectory =
        PeerServer.getDataDirectory(directory, serverIndex).resolve(formatGroupId(group));
    Files.createDirectories(groupDirectory);
    NodeOptions options = new NodeOptions();
    options.setFsm(new JraftCountingStateMachine());
    options.setInitialConf(createConfiguration(group));
    options.setElectionPriority(createPeerId(group, serverIndex).getPriority());
    options.setElectionTimeoutMs(ELECTION_TIMEOUT_MS);
    options.setLogUri(groupDirectory.resolve("log").toString());
    options.setRaftMetaUri(groupDirectory.resolve("meta").toString());
    options.setSharedTimerPool(true);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
    options.getRaftOptions().setSync(true);
    options.getRaftOptions().setOpenStatistics(false);
    return options;
  }

  private Configuration createConfiguration(int group) {
    return new Configuration(
        IntStream.range(0, SERVER_COUNT).mapToObj(index -> createPeerId(group, index)).toList());
  }

  /** A replica with priority 0 never stands for election. */
  private PeerId createPeerId(int group, int serverIndex) {
    int priority = serverIndex == group % SERVER_COUNT ? 100 : 0;
    return PeerId.parsePeer(ports.formatEndpoint(0, serverIndex, 0) + "::" + priority);
  }

  private static String formatGroupId(int group) {
    return "group-" + group;
  }
}
