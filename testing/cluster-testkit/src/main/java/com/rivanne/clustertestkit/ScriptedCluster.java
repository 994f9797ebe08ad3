package com.rivanne.clustertestkit;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.control.AuctionOverview;
import com.rivanne.cluster.control.ControlRequest;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.DigestPage;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.EpochStartRequest;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HeadRequest;
import com.rivanne.cluster.history.HistoryRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.cluster.history.Refusal;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.cluster.ledger.CalendarRequest;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.EpochSummary;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.Int128;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Side;
import com.rivanne.replicationapi.Compatibility;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Simulated nodes that serve fills and settled epochs from lists, which a test may change. Three
 * matching nodes each hold both shards, and instrument {@code i} is on shard {@code i}. A fill's
 * report sequence is its position in its list. Pages are tiny, so that every read takes several.
 */
public final class ScriptedCluster {
  public static final List<Integer> MATCHING_NODE_IDS = List.of(0, 1, 2);
  public static final List<Integer> LEDGER_NODE_IDS = List.of(3, 4, 5);
  public static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int FILLS_PER_PAGE = 2;

  public final Simulator simulator = new Simulator(1);
  public final EventLoop clientLoop;
  public ClusterConfig config;
  public long settledEpoch = 10;
  public long openEpoch = 12;
  public int shardLeaderId = 0;
  public Listing additions = Listing.EMPTY;
  private final List<InstrumentConfig> instruments =
      List.of(new InstrumentConfig(0, "AAA", 1, 0), new InstrumentConfig(1, "BBB", 1, 1));

  private final List<ScriptedNode> nodes = new ArrayList<>();
  private EpochHash lastHash = EpochHash.INITIAL;

  public ScriptedCluster() {
    List<NodeConfig> nodeConfigs = new ArrayList<>();
    MATCHING_NODE_IDS.forEach(
        id -> nodeConfigs.add(new NodeConfig(id, "matching-" + id, Role.MATCHING, 1)));
    LEDGER_NODE_IDS.forEach(
        id -> nodeConfigs.add(new NodeConfig(id, "ledger-" + id, Role.LEDGER, 1)));
    nodeConfigs.forEach(node -> nodes.add(new ScriptedNode(node.id())));

    config =
        new ClusterConfig(
            new UUID(0, 1),
            nodeConfigs,
            List.of(MATCHING_NODE_IDS, MATCHING_NODE_IDS),
            instruments,
            9,
            1000);
    clientLoop = simulator.startClient(1).getEventLoop(0);
  }

  public ScriptedNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Appends a fill to every replica of its shard, and returns the holder that they share. */
  public Fill addFill(int shard, long epoch, int buyFirm, int sellFirm, long price, long quantity) {
    Fill fill = new Fill();
    int fillNumber = getNode(0).getFills(shard).size() + 1;
    fill.setPosition(fillNumber, epoch, shard, fillNumber);
    fill.setTrade(price, quantity, Side.BUY);
    fill.setParty(Side.BUY, buyFirm, ClientOrderId.of("b" + fillNumber));
    fill.setParty(Side.SELL, sellFirm, ClientOrderId.of(fillNumber));
    MATCHING_NODE_IDS.forEach(id -> getNode(id).getFills(shard).add(fill));
    return fill;
  }

  /** Appends a correctly hashed epoch to every ledger replica, with one slice for each group. */
  public void addEpoch(long epoch, List<FillRange> ranges, List<byte[]> firmGroups) {
    ByteWriter rows = new ByteWriter();
    firmGroups.forEach(rows::writeBytes);
    ByteWriter link = new ByteWriter();
    lastHash.writeTo(link);
    link.writeLong(epoch);
    link.writeBytes(computeSha256(rows));
    ListCodec.writeList(link, ranges, FillRange::writeTo);
    lastHash = EpochHash.readFrom(new ByteReader(computeSha256(link)));
    for (int index = 0; index < firmGroups.size(); index++) {
      EpochSummary summary =
          index == firmGroups.size() - 1 ? new EpochSummary(lastHash, ranges) : null;
      for (int nodeId : LEDGER_NODE_IDS) {
        getNode(nodeId)
            .slices
            .put(
                new NetsPosition(epoch, index),
                new EpochSlice(epoch, firmGroups.get(index), summary));
      }
    }
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, Duration.ofMinutes(1));
    return future.join();
  }

  /** Encodes one firm's cash change and its position change in one instrument. */
  public static byte[] encodeGroup(int firm, long cash, int instrumentId, long position) {
    ByteWriter positions = new ByteWriter();
    NetsWriter.writePosition(positions, instrumentId, Int128.extendSign(position), position);
    ByteWriter group = new ByteWriter();
    NetsWriter.writeGroupHeader(group, firm, Int128.extendSign(cash), cash, positions.getLength());
    group.writeBytes(positions);
    return group.toByteArray();
  }

  private static byte[] computeSha256(ByteWriter input) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(input.toByteArray());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  /** The data and the services of one node. */
  public final class ScriptedNode {
    public final SimulatedHost host;
    public final NavigableMap<NetsPosition, EpochSlice> slices = new TreeMap<>();
    private final List<List<Fill>> fillsByShard = List.of(new ArrayList<>(), new ArrayList<>());

    ScriptedNode(int nodeId) {
      host = simulator.startNode(nodeId, 1);
      host.listen(0, ServiceId.HISTORY, _ -> this::serveHistory);
      host.listen(0, ServiceId.LEDGER, _ -> this::serveLedger);
      host.listen(0, ServiceId.CONTROL, _ -> this::serveControls);
      host.listen(0, ServiceId.STATUS, _ -> (connection, _) -> sendStatus(connection));
    }

    private void sendStatus(Connection connection) {
      List<GroupStatus> groups =
          Stream.of(0, 1)
              .map(
                  shard ->
                      new GroupStatus(
                          shard,
                          host.getHostId() == shardLeaderId,
                          1,
                          1,
                          openEpoch,
                          true,
                          false,
                          GroupStatus.Phase.SERVING,
                          DiskCondition.HEALTHY,
                          List.of(),
                          MATCHING_NODE_IDS,
                          List.of(),
                          0,
                          new Compatibility(4, 4, 0, List.of())))
              .toList();
      var status = new NodeStatusBuilder(ClusterVersions.LATEST, new Activity(0));
      status.tradingDay = 1;
      status.groups = groups;
      status.build().writeTo(connection.beginFrame());
      connection.endFrame();
    }

    private void serveControls(Connection connection, ByteReader frame) {
      int shard = ControlRequest.readFrom(frame).shard();
      var open =
          additions.extendInstruments(instruments).stream()
              .filter(instrument -> instrument.shard() == shard)
              .toList();
      new ControlResponse.Outcome(
              false,
              0,
              new ShardListing(shard, 9, open, additions),
              ShardControls.NONE,
              List.of(),
              AuctionOverview.EMPTY,
              CreditLimits.NONE,
              0)
          .writeTo(connection.beginFrame());
      connection.endFrame();
    }

    public List<Fill> getFills(int shard) {
      return fillsByShard.get(shard);
    }

    private void serveHistory(Connection connection, ByteReader frame) {
      HistoryRequest request = HistoryRequest.readFrom(frame);
      List<Fill> fills = getFills(request.shard());
      HistoryResponse response =
          switch (request) {
            case HeadRequest _ ->
                host.getHostId() == shardLeaderId
                    ? new ShardHead(fills.size(), fills.size(), openEpoch)
                    : new Refusal("not the leader");
            case EpochStartRequest start -> {
              long fillCount =
                  fills.stream().takeWhile(fill -> fill.getEpoch() < start.epoch()).count();
              yield new ShardHead(fillCount, fillCount, start.epoch());
            }
            case BlocksRequest _ -> new Refusal("there are no blocks");
            case FillsRequest fillsRequest -> readFills(fillsRequest, fills);
            case DigestRequest digestRequest -> computeDigest(digestRequest, fills);
          };
      response.writeTo(connection.beginFrame());
      connection.endFrame();
    }

    private static FillsPage readFills(FillsRequest request, List<Fill> fills) {
      long endSequence =
          Math.min(
              Math.min(request.afterSequence() + FILLS_PER_PAGE, request.throughSequence()),
              fills.size());
      if (endSequence <= request.afterSequence()) {
        return new FillsPage(request.afterSequence(), 0, new byte[0]);
      }
      List<Fill> page = fills.subList((int) request.afterSequence(), (int) endSequence);
      ByteWriter rows = new ByteWriter();
      FillCodec codec = new FillCodec(request.selection().includeClientOrderIds());
      page.stream()
          .filter(fill -> !request.selection().bustsOnly() || fill.getBust() != null)
          .filter(
              fill ->
                  request
                      .selection()
                      .includesFill(
                          fill.getInstrumentId(), fill.getFirm(Side.BUY), fill.getFirm(Side.SELL)))
          .forEach(fill -> codec.writeFill(rows, fill));
      return new FillsPage(endSequence, page.getLast().getEpoch(), rows.toByteArray());
    }

    private static DigestPage computeDigest(DigestRequest request, List<Fill> fills) {
      return request.throughSequence() > fills.size()
              || request.afterSequence() >= request.throughSequence()
          ? new DigestPage(request.afterSequence(), 0)
          : new DigestPage(
              request.afterSequence() + 1, fills.get((int) request.afterSequence()).getQuantity());
    }

    private void serveLedger(Connection connection, ByteReader frame) {
      LedgerMessage message = LedgerMessage.readFrom(frame);
      if (message instanceof NetsRequest request) {
        readNets(request).send(connection);
      } else {
        int leaderId = LEDGER_NODE_IDS.getLast();
        var head =
            new SettledEpochResponse(
                0, host.getHostId() == leaderId, leaderId, settledEpoch, lastHash);
        LedgerMessage response =
            message instanceof CalendarRequest
                ? new CalendarResponse(head, TradingCalendar.INITIAL)
                : head;
        response.send(connection);
      }
    }

    private NetsPage readNets(NetsRequest request) {
      NetsPosition position = slices.ceilingKey(request.from());
      return position == null || position.epoch() > request.throughEpoch()
          ? new NetsPage(
              0, List.of(), NetsPosition.atStartOf(request.throughEpoch() + 1), settledEpoch)
          : new NetsPage(
              0,
              List.of(slices.get(position)),
              new NetsPosition(position.epoch(), position.firm() + 1),
              settledEpoch);
    }
  }
}
