package com.rivanne.server;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.DeferredFormats;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.IncarnationGuard;
import com.rivanne.configuration.LayoutGuard;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.PidFile;
import com.rivanne.configuration.RestoreGuard;
import com.rivanne.configuration.RestoreRecord;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.configuration.security.InitialCredentials;
import com.rivanne.console.AsyncOutputStream;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.FatalErrors;
import com.rivanne.gateway.Gateway;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.node.matching.StartupHeapGuard;
import com.rivanne.node.status.StatusService;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.replication.host.ReplicaLoad;
import com.rivanne.storage.Directory;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.NodeEvent;
import com.rivanne.transport.netty.HostSettings;
import com.rivanne.transport.netty.NettyHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process of one node: runs its role on real sockets, threads and files. */
public final class NodeServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(500);
  private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(2);
  private static final long FILE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final Duration WARM_UP_TIMEOUT = Duration.ofMinutes(1);
  private static final long WARM_UP_HEAP_BYTES = 1L << 30;
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

  private final ClusterDirectory directory;
  private final String nodeName;
  private final Options options;

  /**
   * The settings that belong to the process, and not to {@code cluster.toml}.
   *
   * @param ownerProcessId the process whose exit ends the node
   * @param pinLoops whether to apply {@link LoopPinning}
   * @param warmUpFactory creates what a node runs while its cluster is idle, if {@link
   *     WarmUpPolicy} allows it
   */
  public record Options(
      @Nullable Long ownerProcessId,
      boolean pinLoops,
      Function<Deployment, WarmUp> warmUpFactory) {}

  public NodeServer(ClusterDirectory directory, String nodeName, Options options) {
    this.directory = directory;
    this.nodeName = nodeName;
    this.options = options;
  }

  /** Starts the node and blocks until the process ends. */
  public void runNode() throws IOException, InterruptedException {
    ClusterFileResolver resolver = new ClusterFileResolver(directory);
    NodeConfig node = resolver.getDeployment().getNode(nodeName);
    checkPreconditions(resolver.getDeployment(), node);
    // A second of CPU time, which is not worth it where nodes share their CPUs.
    if (options.pinLoops() && node.role() != Role.LEDGER) {
      ClassPreloader.preloadClasses(System.getProperty("java.class.path"));
    }
    NodeAddresses addresses = resolver.getDeployment().getAddresses(node);
    boolean isAdmitted = IncarnationGuard.checkIncarnation(directory, nodeName, addresses);
    ProcessEventSink.startLog(nodeName);
    AsyncOutputStream.installAsStandardError();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure));
    try (var _ = PidFile.acquireOwnership(directory, nodeName);
        var _ = DataDirectoryLock.acquireLock(directory.getDataDirectory(nodeName));
        var host = new NettyHost(createSettings(resolver, node), FatalErrors::haltProcess)) {
      // A ledger's loop is mostly idle, and no order waits for it.
      List<EventLoop> pinnedLoops = node.role() == Role.LEDGER ? List.of() : host.getEventLoops();
      StartupConfinement confinement =
          options.pinLoops()
              ? StartupConfinement.confineProcess(pinnedLoops.size())
              : StartupConfinement.NONE;
      NodeEvent.NODE_STARTED.logEvent("address", host.getNodeAddress(), "pid", host.getProcessId());
      ReplacementService.startListening(host, directory);
      watchClusterFile(resolver, node);
      var policy = new WarmUpPolicy(resolver.getDeployment(), node);
      var supervisor =
          new WarmUpSupervisor(
              directory.getWarmUpDirectory(nodeName), WARM_UP_TIMEOUT, WARM_UP_HEAP_BYTES);
      // A process that was killed has left it.
      supervisor.deleteDirectory();
      boolean warmsUp = shouldWarmUp(policy) && supervisor.tryCreateDirectory();
      var peers = new OperatorSession(resolver, host.getAuxiliaryLoop());
      var successorCheck = new SuccessorCheck(resolver, node, peers);
      successorCheck.startListening(host);
      new RestoreJoinService(directory, resolver).startService(host, node, peers);
      var topology = new TopologyReplicator(directory, resolver, peers);
      topology.startListening(host, node.role());
      topology.startPolling();
      confirmIdentity(successorCheck, node, addresses, isAdmitted);
      StatusService status = waitForConfiguration(host, resolver, node, topology);
      NodeSettings settings =
          warmsUp ? NodeSettings.DEFAULT.withPrewrittenLog(node.role()) : NodeSettings.DEFAULT;
      BooleanSupplier isCaughtUp = startRole(host, resolver, node, peers, status, settings);
      GracefulShutdown.listenForRequests(host);
      if (warmsUp) {
        WarmUp warmUp = options.warmUpFactory().apply(resolver.getDeployment());
        runWarmUp(confinement.releaseBefore(warmUp), supervisor, policy, node, peers);
      }
      if (options.pinLoops()) {
        confinement.waitForCatchUp(isCaughtUp);
        LoopPinning.pinLoops(pinnedLoops);
      }
      waitForOwnerExit();
    }
  }

  /** Returns the service that has answered the operator during a wait, or null. */
  private @Nullable StatusService waitForConfiguration(
      Host host, ClusterFileResolver resolver, NodeConfig node, TopologyReplicator topology)
      throws InterruptedException {
    StatusService status = null;
    // The restore ID names the node's sync record, and no peer accepts a provisional one.
    if (node.role() != Role.GATEWAY && RestoreRecord.isProvisional(resolver.getRestoreId())) {
      status = ensureStatusService(status, host, resolver);
      waitUntil(
          () -> !RestoreRecord.isProvisional(resolver.getRestoreId()),
          "the first ledger node admits this directory to its restore");
    }
    // A restored cluster.toml may predate the shard's other replicas, and no peer would tell.
    if (resolver.getConfig().isSoleReplica(node.id())
        && !resolver.getDeployment().storage().trustRestartedDisk()
        && !topology.fetchTopology(TOPOLOGY_TIMEOUT)) {
      // The operator may start the ledger nodes only after this node has answered.
      status = ensureStatusService(status, host, resolver);
      waitUntil(
          () -> topology.fetchTopology(TOPOLOGY_TIMEOUT),
          "a majority of the ledger nodes confirms the revision of cluster.toml");
    }
    return status;
  }

  private static StatusService ensureStatusService(
      @Nullable StatusService existing, Host host, ClusterFileResolver resolver) {
    return Objects.requireNonNullElseGet(
        existing, () -> new StatusService(host, resolver.getConfig().getShardCount()));
  }

  private void confirmIdentity(
      SuccessorCheck successorCheck, NodeConfig node, NodeAddresses addresses, boolean isAdmitted)
      throws IOException, InterruptedException {
    // A gateway has no state, and votes in no group.
    if (!isAdmitted && node.role() != Role.GATEWAY) {
      waitForConfirmation(successorCheck, addresses);
    } else if (addresses.isProxied()
        || (node.role() != Role.GATEWAY && IncarnationGuard.needsPeerCheck(addresses))) {
      // This may be another machine or a copied directory, whose process would retire the node's.
      successorCheck.requireNoOtherProcess();
    }
  }

  private void waitForConfirmation(SuccessorCheck check, NodeAddresses addresses)
      throws IOException, InterruptedException {
    waitUntil(
        check::isConfirmedByPeers,
        "another node reaches this process at " + addresses.nodePort().advertised());
    IncarnationGuard.recordIncarnation(directory, nodeName, addresses);
  }

  private void waitUntil(BooleanSupplier condition, String description)
      throws InterruptedException {
    Long ownerProcessId = options.ownerProcessId();
    for (int attempt = 0; !condition.getAsBoolean(); attempt++) {
      if (attempt == 0) {
        LOGGER.warn("Waiting until {}", description);
      }
      if (ownerProcessId != null && ProcessHandle.of(ownerProcessId).isEmpty()) {
        Runtime.getRuntime().halt(ExitCode.SUCCESS);
      }
      Thread.sleep(CONFIRMATION_INTERVAL);
    }
  }

  private void checkPreconditions(Deployment deployment, NodeConfig node) throws IOException {
    requireFormatted(deployment, node);
    LayoutGuard.checkLayout(directory);
    requireHeap(deployment.config(), node);
  }

  private void requireFormatted(Deployment deployment, NodeConfig node) throws IOException {
    String advice = "' first if the cluster is new; to join a running one, delete ";
    if (directory.isUnformatted()) {
      throw new CommandException(
          "run 'rivanne format" + advice + directory.getUnformattedMarkerFile());
    }
    var deferredFormats = new DeferredFormats(directory, deployment);
    if (deferredFormats.containsNode(node)) {
      throw new CommandException(
          "run 'rivanne format " + nodeName + advice + deferredFormats.getMarkerFile(node));
    }
    // A marker for another address would apply again if that edit of the address were undone.
    deferredFormats.removeNode(node);
  }

  private static void requireHeap(ClusterConfig cluster, NodeConfig node) {
    long minHeapMib = StartupHeapGuard.getMinHeapMib(cluster, node);
    long maxHeapMib = Runtime.getRuntime().maxMemory() >> 20;
    if (maxHeapMib < minHeapMib) {
      throw new CommandException(
          "the maximum heap of %d MiB is too small for the shards of %s, which need %d MiB; %s"
              .formatted(maxHeapMib, node.name(), minHeapMib, StartupHeapGuard.ADVICE));
    }
  }

  private boolean shouldWarmUp(WarmUpPolicy policy) {
    return policy.shouldWarmUp(
        options.pinLoops() ? CpuAffinity.getCpus(CpuAffinity.CURRENT_THREAD_ID).cardinality() : 0,
        FileStatus.getUsableBytes(directory.getNodeDirectory(nodeName)));
  }

  private void runWarmUp(
      WarmUp warmUp,
      WarmUpSupervisor supervisor,
      WarmUpPolicy policy,
      NodeConfig node,
      OperatorSession peers)
      throws InterruptedException {
    System.setErr(WarmUpThreads.filterOutput(System.err));
    Runtime.getRuntime().addShutdownHook(new Thread(supervisor::stopWarmUp, "warm-up-exit"));
    var collector = new StatusCollector(peers, STATUS_TIMEOUT);
    List<NodeConfig> nodes = policy.listPolledNodes();
    supervisor.superviseWarmUp(
        warmUp,
        node.role(),
        () -> policy.updateState(collector.sendRequests(nodes, StatusRequest.GET_STATUS).join()));
  }

  /** Without an owner, waits forever. */
  private void waitForOwnerExit() throws InterruptedException {
    Long ownerProcessId = options.ownerProcessId();
    if (ownerProcessId == null) {
      Thread.currentThread().join();
    } else {
      ProcessHandle.of(ownerProcessId).ifPresent(owner -> owner.onExit().join());
      Runtime.getRuntime().halt(ExitCode.SUCCESS);
    }
  }

  /** Keeps the peers' incarnations current, and ends this process once it has been replaced. */
  private static void watchClusterFile(ClusterFileResolver resolver, NodeConfig node) {
    long incarnation = resolver.getIncarnation(node.id());
    Runnable watcher =
        () -> {
          while (resolver.getIncarnation(node.id()) == incarnation) {
            LockSupport.parkNanos(FILE_POLL_INTERVAL_NS);
            resolver.reloadIfEdited();
          }
          FatalErrors.haltProcess(
              new CommandException(
                  node.name()
                      + (resolver.getConfig().findNode(node.id()).isPresent()
                          ? " has been replaced"
                          : " has been removed")));
        };
    Thread.ofPlatform().daemon().name("cluster-file").start(watcher);
  }

  private HostSettings createSettings(ClusterFileResolver resolver, NodeConfig node)
      throws IOException {
    NodeAddresses addresses = resolver.getDeployment().getAddresses(node);
    return new HostSettings(
        node.id(),
        node.eventLoopCount(),
        addresses.nodePort().listen().toBindAddress(),
        addresses.clientPort() == null ? null : addresses.clientPort().listen().toBindAddress(),
        new CertificateFiles(directory).readCredential(nodeName),
        resolver);
  }

  /** Returns a test of whether the node has caught up with its shards. */
  private BooleanSupplier startRole(
      NettyHost host,
      ClusterFileResolver resolver,
      NodeConfig node,
      OperatorSession peers,
      @Nullable StatusService earlyStatus,
      NodeSettings defaults)
      throws IOException {
    Deployment deployment = resolver.getDeployment();
    Gateway gateway =
        node.role() == Role.GATEWAY ? Node.startGateway(host, resolver, defaults) : null;
    if (gateway != null) {
      gateway.setListingConsumer(peers::addListing);
    }
    var context =
        new ListenerContext(directory, deployment, node, host::getCredential, peers, gateway);
    // First, so that a node that reports itself as started has all of its ports open.
    Runnable stopListeners = NodeListeners.startListeners(context);
    CertificateService.startListening(host, directory, nodeName);
    BooleanSupplier isCaughtUp = () -> true;
    if (gateway == null) {
      RestoreGuard.checkDataDirectory(directory, nodeName);
      // A restored cluster has the original's ID, and may run on the same machine.
      String recordName =
          "%s-%x-%d".formatted(deployment.config().clusterId(), resolver.getRestoreId(), node.id());
      Directory data = LocalDirectory.openForNode(directory.getDataDirectory(nodeName), recordName);
      NodeSettings settings = deployment.storage().applyTo(defaults);
      List<Credential> initialCredentials =
          node.role() == Role.LEDGER ? InitialCredentials.readCredentials(directory) : List.of();
      StatusService status = ensureStatusService(earlyStatus, host, resolver);
      NodeReplicas replicas =
          Node.startReplicas(host, status, resolver, node.id(), data, initialCredentials, settings)
              .getReplicas();
      GracefulShutdown.installHandover(
          Objects.requireNonNull(replicas), deployment.config().electionTimeoutMs());
      if (node.role() == Role.MATCHING) {
        isCaughtUp =
            () ->
                replicas.getLoads().stream().filter(ReplicaLoad::ready).count()
                    >= resolver.getConfig().getGroupIds(node.id()).size();
      }
    } else {
      GracefulShutdown.installDrain(gateway, stopListeners);
    }
    new StatusWatcher(NodeEvent::logEvent).startPolling(peers, node);
    return isCaughtUp;
  }
}
