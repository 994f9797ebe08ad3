package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.ClosureNotice;
import com.rivanne.cluster.shard.FeedFilter;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.ForwardedPresence;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Speaks the shard protocol, with leadership and faults under the test's control. */
final class FakeMatchingNode {
  private static final int PAGE_FRAME_BYTES = 300;

  final SimulatedHost host;

  /** Batches are applied, but their results are lost. */
  boolean droppingResults;

  /** If set, collects the sending of each batch's results for the test to run. */
  List<Runnable> withheldResults;

  final List<Integer> withheldRequestCounts = new ArrayList<>();

  /** The requests of this firm are neither applied nor answered, as if they waited for a search. */
  int heldFirm;

  int saturatedShard = Ping.NO_SHARD;
  boolean droppingFeedFrames;

  /** A page that starts at or before this gets one empty frame after 50 ms, and never ends. */
  long unfinishedPageSequence = -1;

  final List<String> swapOwners = new ArrayList<>();
  final List<Integer> queryFirms = new ArrayList<>();

  /** The positions of the requested market data pages, which are answered without progress. */
  final List<Long> marketPageSequences = new ArrayList<>();

  private final List<FakeShard> shards;
  // Zero where this node does not lead.
  private final long[] ledTenures;
  private final List<Link> links = new ArrayList<>();

  FakeMatchingNode(SimulatedHost host, List<FakeShard> shards) {
    this.host = host;
    this.shards = shards;
    ledTenures = new long[shards.size()];
    host.listen(0, ServiceId.SHARD, Link::new);
  }

  void startLeading(int shard) {
    FakeShard led = shards.get(shard);
    led.tenure = LeadershipNotice.getNextTenure(++led.term, 0);
    ledTenures[shard] = led.tenure;
    links.forEach(link -> link.announceLeadership(shard));
  }

  void stopLeading(int shard) {
    LeadershipNotice notice = new LeadershipNotice(shard, ledTenures[shard], false);
    ledTenures[shard] = 0;
    links.forEach(link -> notice.send(link.connection));
  }

  void broadcastMessage(Consumer<Connection> sender) {
    links.forEach(link -> sender.accept(link.connection));
  }

  void flushFeeds() {
    links.forEach(Link::sendFeeds);
  }

  boolean isSelected(int firm, ReportKind kind) {
    return links.stream().anyMatch(link -> link.filter.isSelected(firm, kind));
  }

  private IntStream streamLedShards() {
    return IntStream.range(0, ledTenures.length).filter(shard -> ledTenures[shard] > 0);
  }

  private final class Link implements ConnectionHandler {
    private final Connection connection;
    private final FeedFilter filter = new FeedFilter();
    private final ReportWriter writer = new ReportWriter();
    private final int[] feedPositions = new int[ledTenures.length];
    private final long[] batchNumbers = new long[ledTenures.length];

    Link(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onOpen(Connection opened) {
      links.add(this);
      streamLedShards().forEach(this::announceLeadership);
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      ShardMessageType type = ShardMessageType.readFrom(frame);
      switch (type) {
        case PING -> Ping.sendAnswer(connection, saturatedShard);
        case PRESENCE -> PresenceUpdate.readFrom(frame);
        case CLOSURES -> ClosureNotice.readFrom(frame);
        case FORWARDED_PRESENCE -> ForwardedPresence.readFrom(frame);
        case BATCH -> applyBatch(new RequestBatch().readFrom(frame), frame);
        case PAGE_REQUEST -> sendPage(PageRequest.readFrom(frame));
        case FEED_UPDATE -> {
          sendFeeds();
          filter.applyUpdate(FeedUpdate.readFrom(frame));
          sendFeeds();
        }
        case QUERY_REQUEST -> {
          QueryRequest request = QueryRequest.readFrom(frame);
          queryFirms.add(request.query().firm());
          shards.get(request.shard()).answerQuery(request.query()).send(connection);
        }
        case CHECKPOINT_REQUEST -> swapOwners.add(CheckpointRequest.readFrom(frame).owner());

        case MARKET -> {
          if (MarketMessage.readFrom(frame) instanceof MarketMessage.PageQuery query) {
            marketPageSequences.add(query.afterSequence());
            var data = MarketData.wrap(query.shard(), query.afterSequence(), new ByteWriter());
            new MarketMessage.Page(query.shard(), query.pageId(), null, data).send(connection);
          }
        }
        default -> throw new AssertionError("unexpected " + type);
      }
    }

    @Override
    public void onClose(Connection closed, String reason) {
      links.remove(this);
    }

    void announceLeadership(int shard) {
      new LeadershipNotice(shard, ledTenures[shard], true).send(connection);
      batchNumbers[shard] = 0;
      feedPositions[shard] = shards.get(shard).reports.size();
      sendFeed(shard);
    }

    void sendFeeds() {
      streamLedShards().forEach(this::sendFeed);
    }

    private void applyBatch(RequestBatch batch, ByteReader records) {
      FakeShard shard = shards.get(batch.getShard());
      if (batch.getTenure() != ledTenures[shard.number]) {
        BatchReply.sendRefusal(connection, batch);
        return;
      }
      assertThat(batch.getBatchNumber()).isEqualTo(++batchNumbers[shard.number]);
      if (batch.getTenure() != shard.tenure) {
        // A deposed leader that does not know it yet cannot commit.
        return;
      }
      shard.batchCount++;
      shard.lastBatchFillEpoch = batch.getFillEpoch();
      if (heldFirm != 0) {
        applyUnheldRequests(shard, batch, records);
        return;
      }
      ByteWriter results = new ByteWriter();
      for (int index = 0; index < batch.getRequestCount(); index++) {
        RequestRecord request = new RequestRecord().readFrom(records);
        long orderId = shard.refusal == Reason.NONE ? shard.applyRequest(request) : OrderIds.NONE;
        BatchReply.writeResult(results, shard.refusal, orderId, 1);
      }
      long tenure = batch.getTenure();
      long batchNumber = batch.getBatchNumber();
      Runnable sendResults =
          () -> {
            BatchReply.beginResults(connection, shard.number, tenure, batchNumber, 0)
                .writeBytes(results);
            connection.endFrame();
          };
      if (withheldResults != null) {
        withheldResults.add(sendResults);
        withheldRequestCounts.add(batch.getRequestCount());
      } else if (!droppingResults) {
        sendResults.run();
      }
      flushFeeds();
    }

    private void applyUnheldRequests(FakeShard shard, RequestBatch batch, ByteReader records) {
      for (int index = 0; index < batch.getRequestCount(); index++) {
        RequestRecord request = new RequestRecord().readFrom(records);
        ByteWriter frame =
            BatchReply.beginResults(
                connection, shard.number, batch.getTenure(), batch.getBatchNumber(), index);
        if (request.getRequest().getFirm() != heldFirm) {
          BatchReply.writeResult(frame, Reason.NONE, shard.applyRequest(request), 1);
        }
        connection.endFrame();
      }
    }

    private void sendFeed(int shardNumber) {
      FakeShard shard = shards.get(shardNumber);
      int afterSequence = feedPositions[shardNumber];
      int throughSequence = shard.reports.size();
      feedPositions[shardNumber] = throughSequence;
      if (!droppingFeedFrames) {
        shard.reports.subList(afterSequence, throughSequence).stream()
            .filter(report -> filter.isSelected(report.getFirm(), report.getKind()))
            .forEach(writer::appendReport);
        writer.sendFeed(
            connection,
            shardNumber,
            filter.getVersion(),
            afterSequence,
            throughSequence,
            shard.openEpoch);
      }
    }

    private void sendPage(PageRequest request) {
      FakeShard shard = shards.get(request.shard());
      shard.pageCount++;
      int afterSequence = (int) request.getAfterSequence();
      if (afterSequence <= unfinishedPageSequence) {
        host.getEventLoop(0)
            .schedule(
                TimeUnit.MILLISECONDS.toNanos(50),
                () ->
                    writer.sendPageFrame(
                        connection,
                        request,
                        request.getAfterSequence(),
                        unfinishedPageSequence,
                        false));
        return;
      }
      int throughSequence = afterSequence;
      long remainingBytes = request.maxBytes();
      while (throughSequence < Math.min(shard.reports.size(), shard.maxPageSequence)
          && writer.getByteCount() < remainingBytes) {
        if (writer.getByteCount() >= PAGE_FRAME_BYTES) {
          remainingBytes -= writer.getByteCount();
          writer.sendPageFrame(connection, request, afterSequence, throughSequence, false);
          afterSequence = throughSequence;
        }
        ExecutionReport report = shard.reports.get(throughSequence++);
        for (PageRequest.Part part : request.parts()) {
          if (report.getSequence() > part.afterSequence()
              && part.selection().isSelected(report.getFirm(), report.getKind())) {
            writer.appendReport(report);
            shard.pagedReportCount++;
          }
        }
      }
      writer.sendPageFrame(connection, request, afterSequence, throughSequence, true);
    }
  }
}
