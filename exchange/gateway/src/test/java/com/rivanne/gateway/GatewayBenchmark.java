package com.rivanne.gateway;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.cluster.status.Activity;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.context.EpochTracker;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.context.VenueListing;
import com.rivanne.gateway.dispatch.SessionProtocol;
import com.rivanne.gateway.dispatch.ShardRouter;
import com.rivanne.gateway.limits.FirmThrottle;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.gateway.session.SessionRegistry;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedRequests;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.testkit.BufferedConnection;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.FrameEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Times one gateway loop's handlers without sockets and TLS. A round is one millisecond of a sixth
 * of the flow `open` at 3M/s: 500 requests, their results and two fills for each. The argument is
 * the number of KiB written between the stages, which evicts the caches as socket traffic does.
 */
final class GatewayBenchmark {
  private static final int SHARD_COUNT = 64;
  private static final int INSTRUMENT_COUNT = 2_400;
  private static final int FIRM_COUNT = 40_000;
  private static final int LOOP_COUNT = 6;
  private static final int SESSION_COUNT = 43;
  private static final int ROUND_REQUESTS = 500;
  private static final int ROUND_COUNT = 6_000;

  private final Random random = new Random(1);
  private final StubLoop loop = new StubLoop();
  private final List<Integer> firms =
      listShuffled(1, FIRM_COUNT).subList(0, FIRM_COUNT / LOOP_COUNT);
  private final List<StubConnection> sessions = new ArrayList<>();
  private final long[] reportSequences = new long[SHARD_COUNT];
  private final ReportWriter reports = new ReportWriter();
  private final byte[] evictionBytes;
  private final StubConnection link;
  private long sequence;

  private GatewayBenchmark(int evictionKib) {
    evictionBytes = new byte[evictionKib << 10];
    ClusterConfig cluster =
        new ClusterConfig(
            new UUID(0, 1),
            List.of(
                new NodeConfig(0, "matching", Role.MATCHING, 1),
                new NodeConfig(1, "ledger", Role.LEDGER, 1),
                new NodeConfig(2, "gateway", Role.GATEWAY, 1)),
            Collections.nCopies(SHARD_COUNT, List.of(0)),
            IntStream.range(0, INSTRUMENT_COUNT)
                .mapToObj(id -> new InstrumentConfig(id, "S" + id, 100, id % SHARD_COUNT))
                .toList(),
            FIRM_COUNT,
            500);
    Credential credential = Credential.forToken("all", "all", FirmSet.ofRange(1, FIRM_COUNT));
    LoopContext context =
        new LoopContext(
            loop,
            cluster,
            new VenueListing(cluster, _ -> {}),
            new FirmThrottle(cluster.getShardCount(), 0),
            GatewayLimits.DEFAULT,
            new Authenticator(List.of(credential)),
            new EpochTracker(),
            new MessageEncoder(),
            new Activity(SHARD_COUNT));
    SessionRegistry registry = new SessionRegistry(context);
    ShardRouter router = new ShardRouter(0, context, cluster, registry);
    link = loop.links.getFirst();
    link.handler.onOpen(link);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      new LeadershipNotice(shard, 1, true).send(link.peer);
    }
    link.deliverFrames();
    SessionProtocol protocol = new SessionProtocol(context, registry, router);
    for (int index = 0; index < SESSION_COUNT; index++) {
      openSession(protocol, index);
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      reports.sendFeed(link.peer, shard, SESSION_COUNT, 0, 0, 1);
    }
    link.deliverFrames();
    link.output.clear();
  }

  public static void main(String[] arguments) {
    GatewayBenchmark benchmark = new GatewayBenchmark(Integer.parseInt(arguments[0]));
    long[][] stageNs = new long[3][ROUND_COUNT];
    for (int round = -ROUND_COUNT; round < ROUND_COUNT; round++) {
      int[] requestCounts = new int[SHARD_COUNT];
      stageNs[0][Math.max(round, 0)] = benchmark.timeRequests();
      stageNs[1][Math.max(round, 0)] = benchmark.timeResults(requestCounts);
      stageNs[2][Math.max(round, 0)] = benchmark.timeFills(requestCounts);
    }
    long[] medians = new long[stageNs.length];
    for (int stage = 0; stage < stageNs.length; stage++) {
      Arrays.sort(stageNs[stage]);
      medians[stage] = stageNs[stage][ROUND_COUNT / 2] / ROUND_REQUESTS;
    }
    System.out.printf(
        "request_ns=%d result_ns=%d fills_ns=%d total_ns=%d%n",
        medians[0], medians[1], medians[2], Arrays.stream(medians).sum());
  }

  private void openSession(SessionProtocol protocol, int index) {
    StubConnection session = new StubConnection();
    session.handler = protocol.acceptConnection(session);
    sessions.add(session);
    FirmSet ownFirms =
        FirmSet.of(
            IntStream.range(0, firms.size())
                .filter(rank -> rank % SESSION_COUNT == index)
                .map(firms::get)
                .toArray());
    Subscribe subscribe =
        new Subscribe(ownFirms, ReportTopic.FILLS.getMask(), new long[SHARD_COUNT], 0, true, true);
    MessageEncoder encoder = new MessageEncoder();
    session.addInput(frame -> encoder.writeLogon(frame, new Logon("all", index + 1, 0, 0)));
    session.addInput(frame -> encoder.writeSubscribe(frame, subscribe));
    session.deliverFrames();
  }

  private long timeRequests() {
    OrderRequest request = new OrderRequest();
    for (int count = 0; count < ROUND_REQUESTS; count++) {
      int rank = drawRank(firms.size());
      request.setFirm(firms.get(rank)).setInstrumentId(drawRank(INSTRUMENT_COUNT));
      request.setPrice(1_000_000 + random.nextInt(10_000)).setQuantity(1 + random.nextInt(500));
      request.getClientOrderId().setNumber(++sequence);
      Connection client = sessions.get(rank % SESSION_COUNT).peer;
      PackedRequests.writeRequest(
          client.beginOrExtendFrame(PackedRequests.MESSAGE_HEADER), request, 1, sequence, true);
      client.endFrame();
    }
    return timeStage(() -> sessions.forEach(StubConnection::deliverFrames));
  }

  private long timeResults(int[] requestCounts) {
    readFrames(
        link.output,
        frame -> {
          ShardMessageType.readFrom(frame);
          RequestBatch batch = new RequestBatch().readFrom(frame);
          ByteWriter results =
              BatchReply.beginResults(link.peer, batch.getShard(), 1, batch.getBatchNumber(), 0);
          for (int count = 0; count < batch.getRequestCount(); count++) {
            BatchReply.writeResult(results, Reason.NONE, (1L << 50) + sequence, 1);
          }
          link.peer.endFrame();
          requestCounts[batch.getShard()] += batch.getRequestCount();
        });
    if (Arrays.stream(requestCounts).sum() != ROUND_REQUESTS) {
      throw new IllegalStateException("forwarded only " + Arrays.toString(requestCounts));
    }
    return timeStage(link::deliverFrames);
  }

  private long timeFills(int[] requestCounts) {
    ExecutionReport fill = new ExecutionReport().setKind(ReportKind.FILL).setEpoch(1);
    fill.setOrderId((1L << 50) + sequence).setPrice(1_000_000).setFillSequence(sequence);
    fill.getClientOrderId().setNumber(sequence);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      long afterSequence = reportSequences[shard];
      for (int count = 0; count < 2 * requestCounts[shard]; count++) {
        fill.setFirm(firms.get(drawRank(firms.size()))).setSequence(++reportSequences[shard]);
        reports.appendReport(fill.setQuantity(random.nextInt(500)));
      }
      reports.sendFeed(link.peer, shard, SESSION_COUNT, afterSequence, reportSequences[shard], 1);
    }
    long elapsedNs = timeStage(link::deliverFrames);
    sessions.forEach(session -> session.output.clear());
    return elapsedNs;
  }

  private long timeStage(Runnable stage) {
    for (int offset = 0; offset < evictionBytes.length; offset += 64) {
      evictionBytes[offset]++;
    }
    long startNs = System.nanoTime();
    stage.run();
    while (!loop.tasks.isEmpty()) {
      loop.tasks.remove().run();
    }
    return System.nanoTime() - startNs;
  }

  /** Approximates Zipf 1.0. */
  private int drawRank(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }

  private List<Integer> listShuffled(int first, int last) {
    List<Integer> values = new ArrayList<>(IntStream.rangeClosed(first, last).boxed().toList());
    Collections.shuffle(values, random);
    return values;
  }

  private static void readFrames(FrameEncoder frames, Consumer<ByteReader> receiver) {
    ByteReader frame = new ByteReader();
    int offset = 0;
    while (offset < frames.getLength()) {
      int length = LittleEndian.getInt(frames.getArray(), offset);
      receiver.accept(frame.wrap(frames.getArray(), offset + FrameEncoder.HEADER_BYTES, length));
      offset += FrameEncoder.HEADER_BYTES + length;
    }
    frames.clear();
  }

  private static class GatewayConnection extends BufferedConnection {

    GatewayConnection() {
      super(1 << 22);
    }

    @Override
    public void close() {
      throw new IllegalStateException("the gateway closed a connection");
    }
  }

  /** The gateway's end of a connection. What {@code peer} writes is its input. */
  private static final class StubConnection extends GatewayConnection {
    final GatewayConnection peer = new GatewayConnection();
    ConnectionHandler handler = (_, _) -> {};

    void addInput(Consumer<ByteWriter> payloadWriter) {
      payloadWriter.accept(peer.beginFrame());
      peer.endFrame();
    }

    void deliverFrames() {
      readFrames(peer.output, frame -> handler.onFrame(this, frame));
    }
  }

  /** Runs no timer. */
  private final class StubLoop implements EventLoop {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    final List<StubConnection> links = new ArrayList<>();

    @Override
    public long getTimeNs() {
      return System.nanoTime();
    }

    @Override
    public long getStepTimeNs() {
      return sequence;
    }

    @Override
    public long getWallTimeUs() {
      return 0;
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void defer(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
      return () -> {};
    }

    @Override
    public Timer scheduleRepeating(long delayNs, Runnable task) {
      return () -> {};
    }

    @Override
    public Connection connect(Endpoint endpoint, ConnectionHandler handler) {
      links.add(new StubConnection());
      links.getLast().handler = handler;
      return links.getLast();
    }
  }
}
