package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.control.ControlRequest;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.EpochStartRequest;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HeadRequest;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.CalendarRequest;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.SettledEpochRequest;
import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.cluster.shard.ClosureNotice;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.FenceMessage;
import com.rivanne.cluster.shard.ForwardedPresence;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.PresenceBarrier;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.QueryResponse;
import com.rivanne.cluster.shard.ReportReader;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.Query;
import com.rivanne.raft.MessageCodec;
import com.rivanne.replicationapi.BackupRequest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Requests of gateways and the operator go to running nodes. Responses and the messages between
 * replicas are only decoded, because a well-formed but false one is outside the fault model.
 */
class NodeProtocolFuzzTest {
  private static final List<Consumer<ByteReader>> STATIC_DECODERS = MessageDecoders.findDecoders();

  static Stream<Object> createGatewayRequests() {
    ReportSelection selection = new ReportSelection(FirmSet.of(1), FirmSet.of(1, 2));
    List<OrderRequest> requests = SampleOrders.createRequests();
    return Seeds.addMutations(
        FrameList.recordFrames(
            frames -> {
              Ping.send(frames);
              new FeedUpdate(1, selection, selection).send(frames);
              for (int term = 1; term <= 2; term++) {
                RequestBatch.send(
                    frames, 0, term, 1, 0, requests.size(), SampleOrders.encodeRecords(requests));
              }
              new PageRequest(0, 1, 0, 100, selection).send(frames);
              new QueryRequest(0, new Query(1, 1, 0, OrderIds.NONE, ClientOrderId.of(1)))
                  .send(frames);
            }),
        FrameList.recordFrames(
            new FeedUpdate(
                    1, new ReportSelection(FirmSet.of(Integer.MAX_VALUE), FirmSet.EMPTY), selection)
                ::send));
  }

  @MethodSource("createGatewayRequests")
  @FuzzTest
  void shouldSurviveGatewayRequests(byte[] input) {
    MinimalCluster cluster = new MinimalCluster();
    FrameList.sendFrames(input, cluster.connectSpareGateway());
    cluster.assertStillServing();
  }

  static Stream<Object> createOperatorRequests() {
    return Seeds.addMutations(
        FrameList.recordFrames(
            frames -> {
              frames.addFrame(new HeadRequest(0)::writeTo);
              frames.addFrame(new DigestRequest(0, 0, 1)::writeTo);
              frames.addFrame(new EpochStartRequest(0, 1)::writeTo);
              frames.addFrame(new BlocksRequest(0, 0, 1)::writeTo);
              frames.addFrame(
                  new FillsRequest(0, 0, 9, new FillSelection(0, 2, true), 100)::writeTo);
            }),
        FrameList.recordFrames(
            frames -> {
              new SettledEpochRequest(1).send(frames);
              new BalancesRequest(3, 1, 1, 2).send(frames);
              new CalendarRequest(4, null).send(frames);
              new NetsRequest(2, NetsPosition.atStartOf(1), 9, FirmSet.of(1), 100, 100, true)
                  .send(frames);
            }),
        FrameList.recordFrames(
            frames ->
                frames.addFrame(
                    new BackupRequest(BackupRequest.Step.PIN, 0, 1, "", 1, 0)::writeTo)),
        Seeds.encodeBytes(StatusRequest.values()[0]::writeTo));
  }

  @MethodSource("createOperatorRequests")
  @FuzzTest
  void shouldSurviveOperatorRequests(byte[] input) {
    MinimalCluster cluster = new MinimalCluster();
    FrameList.sendFrames(
        input, cluster.connectOperator(MinimalCluster.MATCHING_ID, ServiceId.HISTORY));
    FrameList.sendFrames(
        input, cluster.connectOperator(MinimalCluster.MATCHING_ID, ServiceId.STATUS));
    FrameList.sendFrames(
        input, cluster.connectOperator(MinimalCluster.MATCHING_ID, ServiceId.BACKUP));
    FrameList.sendFrames(
        input, cluster.connectOperator(MinimalCluster.LEDGER_ID, ServiceId.LEDGER));
    cluster.assertStillServing();
  }

  static Stream<Object> createControlRequests() {
    var listing =
        new Listing(3, List.of(SampleOrders.INSTRUMENT, new InstrumentConfig(1, "NEW", 1, 0)));
    List<ShardCommand> commands =
        List.of(
            new ShardCommand.SetHalted(List.of(0), true),
            new ShardCommand.ExtendListing(listing, true),
            new ShardCommand.SetFirmControl(FirmSet.of(2), FirmControl.BLOCKED, 1),
            new ShardCommand.ExpireSessions(List.of(1L)));
    return Seeds.addMutations(
        FrameList.recordFrames(
            frames -> {
              for (int revision = 0; revision < commands.size(); revision++) {
                frames.addFrame(new ControlRequest(0, revision, commands.get(revision))::writeTo);
              }
            }));
  }

  @MethodSource("createControlRequests")
  @FuzzTest
  void shouldSurviveControlRequests(byte[] input) {
    MinimalCluster cluster = new MinimalCluster();
    FrameList.sendFrames(
        input, cluster.connectOperator(MinimalCluster.MATCHING_ID, ServiceId.CONTROL));
    cluster.assertStillServing();
  }

  /** Most messages are a type, possibly after version 1, and then varints, for which 1 is valid. */
  static Stream<Object> createMessages() {
    byte[][] messages = new byte[24][64];
    for (int index = 0; index < messages.length; index++) {
      Arrays.fill(messages[index], (byte) 1);
      messages[index][index % 2] = (byte) (index / 2);
    }
    return Seeds.addMutations(messages);
  }

  @MethodSource("createMessages")
  @FuzzTest
  void shouldDecodeOrRefuseEveryMessage(byte[] input) {
    List<Consumer<ByteReader>> decoders =
        List.of(
            MessageCodec::readMessage,
            NodeProtocolFuzzTest::readShardMessage,
            NodeProtocolFuzzTest::readNets,
            rows -> new FillCodec(true).readFill(rows, new Fill()));
    assertThat(STATIC_DECODERS).hasSizeGreaterThan(25);
    Stream.concat(decoders.stream(), STATIC_DECODERS.stream())
        .forEach(decoder -> FrameList.decodeFrames(input, decoder));
  }

  private static void readShardMessage(ByteReader frame) {
    switch (ShardMessageType.readFrom(frame)) {
      case CONTROLS -> ControlsNotice.readFrom(frame);
      case FENCE -> FenceMessage.readFrom(frame);
      case PRESENCE -> PresenceUpdate.readFrom(frame);
      case PRESENCE_BARRIER -> PresenceBarrier.readFrom(frame);
      case CLOSURES -> ClosureNotice.readFrom(frame);
      case FORWARDED_PRESENCE -> ForwardedPresence.readFrom(frame);
      case PING -> Ping.checkVersion(frame);
      case LEADERSHIP -> LeadershipNotice.readFrom(frame);

      case DAY -> DayNotice.readFrom(frame);

      case BATCH -> new RequestBatch().readFrom(frame);
      case RESULTS, REFUSAL -> new BatchReply().readFrom(frame).readResult(frame);
      case FEED_UPDATE -> FeedUpdate.readFrom(frame);
      case FEED -> new ReportReader().wrapFeed(frame).readReport();
      case PAGE_REQUEST -> PageRequest.readFrom(frame);
      case CHECKPOINT_REQUEST -> CheckpointRequest.readFrom(frame);
      case CHECKPOINT_RESPONSE -> CheckpointResponse.readFrom(frame);
      case MARKET -> MarketMessage.readFrom(frame);
      case PAGE -> new ReportReader().wrapPage(frame).readReport();
      case QUERY_REQUEST -> QueryRequest.readFrom(frame);
      case QUERY_RESPONSE -> QueryResponse.readFrom(frame);
    }
  }

  private static void readNets(ByteReader frame) {
    NetsReader rows = new NetsReader().wrap(frame.getArray());
    while (rows.nextFirm()) {
      while (rows.nextRow()) {
        assertThat(rows.getAsset()).isGreaterThanOrEqualTo(NetsReader.CASH);
      }
    }
  }
}
