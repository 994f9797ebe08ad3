package com.rivanne.peerbenchmarks;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.aeron.Aeron;
import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;

/**
 * Aeron Cluster. A server's groups share a media driver, and differ by ports and stream IDs. Each
 * group has its own archive, because one archive would sync the groups' logs in sequence.
 */
final class AeronPeer implements Peer {
  private static final int SYNC_FILE_DATA = 1;
  private static final int MTU_BYTES = 8 << 10;
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int ARCHIVE_PORT_INDEX = 4;
  private static final long TIMEOUT_NS = SECONDS.toNanos(120);
  private static final String EPHEMERAL_CHANNEL =
      "aeron:udp?term-length=256k|endpoint=" + PortRange.HOST + ":0";
  private static final String LOCAL_CHANNEL = "aeron:ipc?term-length=64k";

  private enum Stream {
    INGRESS,
    EGRESS,
    LOG,
    CONSENSUS,
    REPLAY,
    SERVICE,
    CONSENSUS_MODULE,
    ARCHIVE_REQUEST,
    ARCHIVE_RESPONSE;

    int getId(int group) {
      return 1000 + group * values().length + ordinal();
    }
  }

  private final ClusterOptions options;
  private final Path directory;
  private final PortRange ports;
  private final String dataChannel;
  private final ArrayDeque<AutoCloseable> clientResources = new ArrayDeque<>();

  AeronPeer(ClusterOptions options, Path directory, PortRange ports) {
    this.options = options;
    this.directory = directory;
    this.ports = ports;
    dataChannel = "aeron:udp?term-length=" + options.aeronTermLength;
  }

  static Path getSharedMemoryDirectory(Path directory) {
    Path sharedMemory = Path.of("/dev/shm");
    return Files.isDirectory(sharedMemory)
        ? sharedMemory.resolve(directory.getFileName())
        : directory;
  }

  @Override
  public void startServer(int serverIndex) {
    String driverDirectory = launchDriver("server-" + serverIndex).aeronDirectoryName();
    IntStream.range(0, options.groupCount)
        .parallel()
        .forEach(group -> launchReplica(serverIndex, group, driverDirectory));
  }

  @Override
  public List<GroupConnection> connectToGroups(List<Integer> groups) {
    MediaDriver driver = launchDriver("client-" + groups.getFirst());
    clientResources.push(driver);
    Aeron aeron =
        Aeron.connect(new Aeron.Context().aeronDirectoryName(driver.aeronDirectoryName()));
    clientResources.push(aeron);
    return groups.parallelStream().map(group -> connectToGroup(aeron, group)).toList();
  }

  @Override
  public void closeConnections() {
    CloseHelper.closeAll(clientResources);
  }

  private GroupConnection connectToGroup(Aeron aeron, int group) {
    String ingressEndpoints =
        IntStream.range(0, SERVER_COUNT)
            .mapToObj(index -> index + "=" + ports.formatEndpoint(group, index, 0))
            .collect(joining(","));
    return new AeronConnection(
        new AeronCluster.Context()
            .aeron(aeron)
            .messageTimeoutNs(TIMEOUT_NS)
            .ingressChannel(dataChannel)
            .ingressEndpoints(ingressEndpoints)
            .ingressStreamId(Stream.INGRESS.getId(group))
            .egressChannel(EPHEMERAL_CHANNEL)
            .egressStreamId(Stream.EGRESS.getId(group)));
  }

  private MediaDriver launchDriver(String name) {
    return MediaDriver.launch(
        new MediaDriver.Context()
            .aeronDirectoryName(
                getSharedMemoryDirectory(directory).resolve("driver-" + name).toString())
            .threadingMode(
                options.aeronDedicatedDriver ? ThreadingMode.DEDICATED : ThreadingMode.SHARED)
            .sharedIdleStrategy(YieldingIdleStrategy.INSTANCE)
            .conductorIdleStrategy(YieldingIdleStrategy.INSTANCE)
            .senderIdleStrategy(YieldingIdleStrategy.INSTANCE)
            .receiverIdleStrategy(YieldingIdleStrategy.INSTANCE)
            .termBufferSparseFile(false)
            .mtuLength(MTU_BYTES)
            .socketSndbufLength(BUFFER_BYTES)
            .socketRcvbufLength(BUFFER_BYTES)
            .initialWindowLength(BUFFER_BYTES));
  }

  private void launchReplica(int serverIndex, int group, String driverDirectory) {
    Path groupDirectory =
        PeerServer.getDataDirectory(directory, serverIndex).resolve("group-" + group);
    Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(driverDirectory)
            .archiveDir(groupDirectory.resolve("archive").toFile())
            .archiveId(group)
            .controlChannel(
                "aeron:udp?endpoint="
                    + ports.formatEndpoint(group, serverIndex, ARCHIVE_PORT_INDEX))
            .controlStreamId(Stream.ARCHIVE_REQUEST.getId(group))
            .localControlStreamId(Stream.ARCHIVE_REQUEST.getId(group))
            .replicationChannel(EPHEMERAL_CHANNEL)
            .threadingMode(ArchiveThreadingMode.SHARED)
            .idleStrategySupplier(this::createIdleStrategy)
            .fileIoMaxLength(BUFFER_BYTES)
            .fileSyncLevel(SYNC_FILE_DATA)
            .catalogFileSyncLevel(SYNC_FILE_DATA));
    AeronArchive.Context archiveClient =
        new AeronArchive.Context()
            .controlRequestChannel(LOCAL_CHANNEL)
            .controlRequestStreamId(Stream.ARCHIVE_REQUEST.getId(group))
            .controlResponseChannel(LOCAL_CHANNEL)
            .controlResponseStreamId(Stream.ARCHIVE_RESPONSE.getId(group));
    ConsensusModule.launch(
        new ConsensusModule.Context()
            .aeronDirectoryName(driverDirectory)
            .clusterDir(groupDirectory.resolve("cluster").toFile())
            .clusterId(group)
            .clusterMemberId(serverIndex)
            .clusterMembers(
                IntStream.range(0, SERVER_COUNT)
                    .mapToObj(index -> formatMember(group, index))
                    .collect(joining("|")))
            .appointedLeaderId(group % SERVER_COUNT)
            .archiveContext(archiveClient.clone())
            .ingressChannel(dataChannel)
            .logChannel(dataChannel)
            .replicationChannel(EPHEMERAL_CHANNEL)
            .ingressStreamId(Stream.INGRESS.getId(group))
            .logStreamId(Stream.LOG.getId(group))
            .consensusStreamId(Stream.CONSENSUS.getId(group))
            .replayStreamId(Stream.REPLAY.getId(group))
            .serviceStreamId(Stream.SERVICE.getId(group))
            .consensusModuleStreamId(Stream.CONSENSUS_MODULE.getId(group))
            .sessionTimeoutNs(TIMEOUT_NS)
            .idleStrategySupplier(this::createIdleStrategy)
            .fileSyncLevel(SYNC_FILE_DATA));
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(driverDirectory)
            .clusterDir(groupDirectory.resolve("cluster").toFile())
            .clusterId(group)
            .archiveContext(archiveClient.clone())
            .replayStreamId(Stream.REPLAY.getId(group))
            .serviceStreamId(Stream.SERVICE.getId(group))
            .consensusModuleStreamId(Stream.CONSENSUS_MODULE.getId(group))
            .idleStrategySupplier(this::createIdleStrategy)
            .clusteredService(new AeronCountingService()));
  }

  private String formatMember(int group, int serverIndex) {
    return IntStream.range(0, PortRange.PORTS_PER_REPLICA)
        .mapToObj(portIndex -> ports.formatEndpoint(group, serverIndex, portIndex))
        .collect(joining(",", serverIndex + ",", ""));
  }

  private IdleStrategy createIdleStrategy() {
    return options.aeronIdleSleepUs == 0
        ? YieldingIdleStrategy.INSTANCE
        : new SleepingIdleStrategy(options.aeronIdleSleepUs * 1000L);
  }
}
