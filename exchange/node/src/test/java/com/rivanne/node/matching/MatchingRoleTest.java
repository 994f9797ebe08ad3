package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.recovery.RecoveryTarget;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.ShardEntries;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.matching.RecordingGateway.Reply;
import com.rivanne.node.matching.RecordingGateway.Reports;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.replication.Replica;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.SetSystemProperty;

class MatchingRoleTest extends MatchingRoleFixture {
  @Test
  void shouldCountEveryRequestOnceInEachHopOfTheLeader() {
    runOnHost(matchingHost, () -> replica.applyEntries(machine));
    sendBatch(gateway, 1, 1, 1, 10, 11);
    sendBatch(gateway, 1, 2, 3, 12);
    runOnHost(matchingHost, () -> replica.applyEntries(machine));

    var activity = new Activity(1);
    role.collectActivity(activity);

    for (Hop hop : List.of(Hop.PROPOSAL_WAIT, Hop.COMMIT, Hop.APPLY)) {
      assertThat(Arrays.stream(activity.getHop(hop).getCounts()).sum()).as("%s", hop).isEqualTo(3);
    }
    // Simulated time passes only while the entries wait to be applied.
    assertThat(activity.getHop(Hop.COMMIT).getSumUs()).isPositive();
    assertThat(activity.getHop(Hop.APPLY).getSumUs()).isZero();
  }

  @Test
  void shouldJoinWaitingBatchesIntoOneEntryAndAnswerEachLinkAfterCommit() {
    RecordingGateway other = openLink(gatewayHost);
    sendBatch(gateway, 1, 1, 1, 10);
    sendBatch(other, 1, 1, 3, 11, 12);
    sendBatch(gateway, 1, 2, 1, 13);
    assertThat(gateway.replies).isEmpty();
    assertThat(replica.unappliedEntries).as("configuration and first batch").hasSize(2);

    runOnHost(matchingHost, () -> replica.applyEntries(machine));
    assertThat(replica.unappliedEntries).hasSize(1);
    commitEntries();

    assertThat(gateway.replies).containsExactly(createAcceptance(1, 1), createAcceptance(1, 2));
    assertThat(other.replies)
        .containsExactly(
            new Reply(getTenure(1), 1, List.of(Reason.UNKNOWN_FIRM, Reason.UNKNOWN_FIRM)));
  }

  @Test
  void shouldRefuseBatchWithOtherTermOrNumber() {
    sendBatch(gateway, 2, 1, 1, 10);
    sendBatch(gateway, 1, 2, 1, 10);
    commitEntries();

    assertThat(gateway.replies)
        .containsExactly(
            new Reply(getTenure(2), 1, List.of()), new Reply(getTenure(1), 2, List.of()));
  }

  @Test
  void shouldNotAnswerBatchWhoseIndexAnotherLeaderOverwrote() {
    commitEntries();
    sendBatch(gateway, 1, 1, 1, 10);
    changeLeadership(2, false);
    replica.unappliedEntries.clear();
    replica.unappliedEntries.add(
        new ScriptedReplica.Entry(2, ShardEntries.encodeRequests(encodeOrders(2, 5), 0, false)));
    commitEntries();
    changeLeadership(3, true);
    sendBatch(gateway, 3, 1, 1, 10);
    commitEntries();

    assertThat(gateway.replies).containsExactly(createAcceptance(3, 1));
    assertThat(gateway.notices)
        .containsExactly(
            new LeadershipNotice(0, getTenure(1), true),
            new LeadershipNotice(0, getTenure(1), false),
            new LeadershipNotice(0, getTenure(3), true));
  }

  @Test
  void shouldProposeLostConfigurationAndHeldBatchAfterFailedTransfer() {
    replica.unappliedEntries.clear();
    replica.transferring = true;
    changeLeadership(3, true);
    sendBatch(gateway, 3, 1, 1, 10);
    runOnHost(matchingHost, () -> replica.transferring = false);
    commitEntries();

    assertThat(gateway.replies).containsExactly(createAcceptance(3, 1));
  }

  @Test
  void shouldNotRepeatARequestThatAnEarlierTenureLeftInTheLog() {
    commitEntries();
    selectFirm1();
    sendBatch(gateway, 1, 1, 1, 10);
    changeLeadership(1, false);
    changeLeadership(1, true);

    ByteWriter records = new ByteWriter();
    new RequestRecord()
        .readFrom(new ByteReader(encodeOrders(1, 10).toByteArray()))
        .setStreamPosition(99, 1, false)
        .writeTo(records);
    long tenure = gateway.notices.getLast().tenure();
    runOnHost(
        gatewayHost, () -> RequestBatch.send(gateway.connection, 0, tenure, 1, 0, 1, records));
    commitEntries();

    assertThat(gateway.replies).containsExactly(new Reply(tenure, 1, List.of(Reason.NONE)));
    assertThat(gateway.feedFrames).flatMap(Reports::clientOrderIds).containsExactly(10L);
  }

  @Test
  void shouldCloseLinkAndProposeNothingForTruncatedRecord() {
    commitEntries();
    ByteWriter records = encodeOrders(1, 10, 11);
    records.truncate(records.getLength() - 1);
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), 1, 0, 2, records));

    assertThat(gateway.closed).isTrue();
    assertThat(replica.unappliedEntries).isEmpty();
  }

  @Test
  void shouldAdmitOtherLinksWhoseBatchesShareAWindowWithAMalformedOne() {
    commitEntries();
    RecordingGateway earlier = openLink(gatewayHost);
    RecordingGateway later = openLink(gatewayHost);
    // With two entries in flight, the next batches wait for one window.
    sendBatch(earlier, 1, 1, 1, 10);
    sendBatch(earlier, 1, 2, 1, 11);
    sendBatch(earlier, 1, 3, 1, 12);
    ByteWriter records = encodeOrders(3, 10, 11);
    records.truncate(records.getLength() - 1);
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), 1, 0, 2, records));
    sendBatch(later, 1, 1, 2, 10);
    assertThat(gateway.closed).isFalse();

    commitEntries();

    assertThat(gateway.closed).isTrue();
    assertThat(earlier.replies).hasSize(3).endsWith(createAcceptance(1, 3));
    assertThat(later.replies).containsExactly(createAcceptance(1, 1));
  }

  @Test
  void shouldCloseLinkWhoseBatchesHaveWrongCountsWithTheRightSum() {
    commitEntries();

    runOnHost(
        gatewayHost,
        () -> {
          RequestBatch.send(gateway.connection, 0, getTenure(1), 1, 0, 1, encodeOrders(1, 10, 11));
          RequestBatch.send(gateway.connection, 0, getTenure(1), 2, 0, 2, encodeOrders(1, 12));
        });
    commitEntries();

    assertThat(gateway.closed).isTrue();
    assertThat(gateway.replies).isEmpty();
  }

  @Test
  void shouldServeOnlyGateways() {
    RecordingGateway ledger = openLink(simulator.startNode(2, 1));

    assertThat(ledger.closed).isTrue();
    assertThat(ledger.notices).isEmpty();
  }

  @Test
  void shouldFeedSelectedFirmsInAdjacentRangesAndAnnounceSeals() {
    selectFirm1();
    sendBatch(gateway, 1, 1, 1, LongStream.rangeClosed(1, 100).toArray());
    commitEntries();
    sendBatch(gateway, 1, 2, 2, 101);
    commitEntries();
    replica.unappliedEntries.add(new ScriptedReplica.Entry(1, ShardEntries.encodeSealEpoch(4, 0)));
    commitEntries();

    assertCoversOrders(gateway.feedFrames, 100);
    assertThat(gateway.feedFrames.getLast()).isEqualTo(new Reports(100, 101, 5, List.of()));
  }

  @Test
  void shouldRevealFramesDroppedOnCongestedLinkAndServeThemAsPages() {
    int batchCount = 100;
    int batchSize = 200;
    int orderCount = batchCount * batchSize;
    selectFirm1();
    for (long index = 0; index < batchCount; index++) {
      long[] ids = LongStream.rangeClosed(index * batchSize + 1, (index + 1) * batchSize).toArray();
      sendBatch(gateway, 1, index + 1, 1, ids);
    }
    gatewayHost.pauseProcess();
    commitEntries();
    gatewayHost.resumeProcess();
    simulator.runFor(Duration.ofSeconds(1));
    runOnHost(gatewayHost, () -> Ping.send(gateway.connection));

    assertThat(gateway.replies).hasSize(batchCount);
    assertThat(gateway.feedFrames).flatMap(Reports::clientOrderIds).hasSizeLessThan(orderCount);
    assertThat(gateway.feedFrames.getLast().throughSequence()).isEqualTo(orderCount);
    for (long cursor = 0; cursor < orderCount; cursor = gateway.pages.getLast().throughSequence()) {
      PageRequest request = new PageRequest(0, 1, cursor, Integer.MAX_VALUE, FIRM_1);
      runOnHost(gatewayHost, () -> request.send(gateway.connection));
      assertThat(gateway.pages.getLast().throughSequence()).isGreaterThan(cursor);
    }
    assertCoversOrders(gateway.pages, orderCount);
  }

  @Test
  void shouldServeConcurrentReadersTheirOwnReportsFromSharedScans() {
    int orderCount = 600;
    for (int id = 1; id <= orderCount; id++) {
      sendBatch(gateway, 1, id, id % 30 == 0 ? 2 : 1, id % 30 == 0 ? id / 30 : id - id / 30);
    }
    commitEntries();
    ReportSelection firm2 = new ReportSelection(FirmSet.of(2), FirmSet.of(2));
    List<ReportSelection> selections = List.of(firm2, firm2, firm2, FIRM_1, FIRM_1);
    long[] cursors = {150, 90, 0, 0, 450};
    List<RecordingGateway> readers = selections.stream().map(_ -> openLink(gatewayHost)).toList();

    while (LongStream.of(cursors).anyMatch(cursor -> cursor < orderCount)) {
      runOnHost(
          gatewayHost,
          () -> {
            for (int index = 0; index < cursors.length; index++) {
              new PageRequest(0, 1, cursors[index], Integer.MAX_VALUE, selections.get(index))
                  .send(readers.get(index).connection);
            }
          });
      Arrays.setAll(cursors, index -> readers.get(index).pages.getLast().throughSequence());
    }

    assertThat(readers)
        .map(
            reader ->
                reader.pages.stream().flatMap(page -> page.clientOrderIds().stream()).toList())
        .containsExactly(
            listIds(6, 20), listIds(4, 20), listIds(1, 20), listIds(1, 580), listIds(436, 580));
  }

  @Test
  void shouldFillAPageFromSeveralScansButSendItBeforeALongHistoryEnds() {
    int batchCount = 30;
    int orderCount = batchCount * 200 + 2;
    sendBatch(gateway, 1, 1, 2, 1);
    for (long index = 0; index < batchCount; index++) {
      long[] ids = LongStream.rangeClosed(index * 200 + 1, (index + 1) * 200).toArray();
      sendBatch(gateway, 1, index + 2, 1, ids);
    }
    sendBatch(gateway, 1, batchCount + 2, 2, 2);
    commitEntries();
    ReportSelection firm2 = new ReportSelection(FirmSet.of(2), FirmSet.of(2));

    for (long cursor = 0; cursor < orderCount; cursor = gateway.pages.getLast().throughSequence()) {
      PageRequest request = new PageRequest(0, 1, cursor, Integer.MAX_VALUE, firm2);
      runOnHost(gatewayHost, () -> request.send(gateway.connection));
      simulator.runFor(Duration.ofSeconds(1));
    }

    // A scan covers at most 128 sequences here, and a page 32 scans.
    assertThat(gateway.pages)
        .map(Reports::clientOrderIds)
        .containsExactly(listIds(1, 1), listIds(2, 2));
  }

  @Test
  void shouldAnswerQueryOnlyAfterLeadershipIsConfirmed() {
    sendBatch(gateway, 1, 1, 1, 10);
    sendQueries(2);
    commitEntries();
    assertThat(gateway.queryResults).isEmpty();
    runOnHost(matchingHost, () -> replica.pendingReads.remove().onRead(true));
    runOnHost(matchingHost, () -> replica.pendingReads.remove().onRead(false));

    assertThat(gateway.queryResults)
        .map(QueryResult::reason)
        .containsExactly(Reason.NONE, Reason.NO_LEADER);
    assertThat(gateway.queryResults.getFirst().matches()).hasSize(1);
  }

  @Test
  void shouldRefuseQueriesBeyondLimit() {
    sendQueries(ShardReads.MAX_PENDING_QUERIES + 1);

    assertThat(gateway.queryResults)
        .map(QueryResult::reason)
        .containsExactly(Reason.SHARD_QUEUE_FULL);
  }

  @Test
  void shouldRefuseQueryForOrderThatIsArchivedBeforeTheReadIsConfirmed() {
    sendBatch(gateway, 1, 1, 1, 10);
    commitEntries();
    var query = new Query(1, 1, 0, OrderIds.createOrderId(0, 1), new ClientOrderId());
    runOnHost(gatewayHost, () -> new QueryRequest(0, query).send(gateway.connection));

    byte[] archiving = ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 1));
    replica.unappliedEntries.add(new ScriptedReplica.Entry(1, archiving));
    commitEntries();
    runOnHost(matchingHost, () -> replica.pendingReads.remove().onRead(true));

    assertThat(gateway.queryResults.getFirst().reason()).isEqualTo(Reason.TRADING_DAY_ARCHIVED);
  }

  @Test
  void shouldProposeARandomHashKeyWithTheVersion() {
    assertThat(machine.createVersionEntry(ClusterVersions.V4))
        .isNotEqualTo(machine.createVersionEntry(ClusterVersions.V4));
  }

  @Test
  void shouldCloseTheDayInItsLastEpochAfterAForcedRecovery() {
    sendBatch(gateway, 1, 1, 1, 10);
    commitEntries();
    // The ledger scheduled the close when it had settled epoch 5, and has settled epoch 20 since.
    DaySchedule schedule = new DaySchedule(1, 106, 0);

    machine
        .createDataLossEntries(
            new RecoveryTarget(20, 20, 20, new TradingCalendar(List.of(), schedule)).encode(), 1)
        .forEach(entry -> replica.unappliedEntries.add(new ScriptedReplica.Entry(1, entry)));
    commitEntries();

    assertThat(((ShardStateMachine) machine).getEpochs().getSettledEpoch()).isEqualTo(20);
    assertThat(SettlementPosition.decode(machine.encodePosition()).schedule()).isEqualTo(schedule);
    assertThat(role.getOpenEpoch(0)).isEqualTo(121);
  }

  @Test
  void shouldServeMarketDataBeforeAndAfterASelectedInstrumentOpens() {
    commitEntries();
    BitSet instrumentIds = new BitSet();
    instrumentIds.set(0, 2);
    runOnHost(
        gatewayHost,
        () -> {
          new MarketMessage.Filter(0, instrumentIds).send(gateway.connection);
          new MarketMessage.PageQuery(0, 1, instrumentIds, 0, null).send(gateway.connection);
        });
    runOnHost(matchingHost, () -> replica.pendingReads.forEach(read -> read.onRead(true)));
    assertThat(((MarketMessage.Page) gateway.marketMessages.getFirst()).nextPosition()).isNotNull();

    var listing = new Listing(2, List.of(new InstrumentConfig(1, "B", 1, 0)));
    byte[] opening = ShardEntries.encodeCommand(0, new ShardCommand.ExtendListing(listing, true));
    RequestRecord record = new RequestRecord();
    record
        .getRequest()
        .setFirm(1)
        .setInstrumentId(1)
        .setPrice(1)
        .setQuantity(1)
        .getClientOrderId()
        .setNumber(1);
    ByteWriter records = new ByteWriter();
    record.setStreamPosition(1, 1, false).writeTo(records);
    replica.unappliedEntries.add(new ScriptedReplica.Entry(1, opening));
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), 1, 0, 1, records));
    commitEntries();

    assertThat(((MarketMessage.Feed) gateway.marketMessages.getLast()).data().eventCount()).isOne();
  }

  @Test
  void shouldExpireSessionAlthoughLeadersChangeWithinItsGracePeriod() {
    ByteWriter records = new ByteWriter();
    new RequestRecord()
        .readFrom(new ByteReader(encodeOrders(1, 10).toByteArray()))
        .setSession(7, 5000)
        .writeTo(records);
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), 1, 0, 1, records));
    commitEntries();

    for (long term = 2; term <= 20; term++) {
      changeLeadership(term, true);
      for (int pingCount = 0; pingCount < 20; pingCount++) {
        runOnHost(gatewayHost, () -> Ping.send(gateway.connection));
      }
      commitEntries();
    }

    var request = new PageRequest(0, 1, 0, Integer.MAX_VALUE, FIRM_1);
    runOnHost(gatewayHost, () -> request.send(gateway.connection));
    assertThat(gateway.pages)
        .flatMap(Reports::clientOrderIds)
        .as("acceptance and cancellation")
        .hasSize(2);
  }

  @Test
  void shouldReportRealTimeAfterOneEntryWithAFutureTime() {
    assertReportAgeAfterFutureStamp(ShardEntries.encodeSealEpoch(1, 0), 0);
  }

  @Test
  void shouldKeepTheTimeOfAnEventThatIsAheadOfTheClocks() {
    assertReportAgeAfterFutureStamp(encodeOrderEntry(), -TimeUnit.DAYS.toMicros(1));
  }

  @Test
  @SetSystemProperty(key = TimeCorrector.TRUST_CLOCKS_PROPERTY, value = "true")
  void shouldSetTheTimeOfAnEventBackIfTheOperatorTrustsTheClocks() {
    assertReportAgeAfterFutureStamp(encodeOrderEntry(), 0);
  }

  @Test
  @SetSystemProperty(key = TimeCorrector.TRUST_CLOCKS_PROPERTY, value = "true")
  void shouldSetBackAFutureTimeFromBeforeVersion4IfTheOperatorTrustsTheClocks() {
    upgradeWithATimeAheadOfTheClocks();

    assertReportAge(0);
  }

  @Test
  void shouldKeepARightTimeIfTheClocksAreBehindAtTheUpgrade() {
    upgradeWithATimeAheadOfTheClocks();

    assertReportAge(-TimeUnit.DAYS.toMicros(1));
  }

  private void upgradeWithATimeAheadOfTheClocks() {
    commitEntries();
    Stream.of(
            ShardEntries.encodeRaiseVersion(ClusterVersions.V3),
            stampFutureTime(encodeOrderEntry()),
            machine.createVersionEntry(ClusterVersions.V4))
        .forEach(entry -> replica.unappliedEntries.add(new ScriptedReplica.Entry(1, entry)));

    commitEntries();
    selectFirm1();
  }

  private byte[] stampFutureTime(byte[] payload) {
    long timeUs = matchingHost.getEventLoop(0).getWallTimeUs() + TimeUnit.DAYS.toMicros(1);
    return ShardEntries.addTime(payload, timeUs);
  }

  private static byte[] encodeOrderEntry() {
    return ShardEntries.encodeRequests(encodeOrders(2, 1), 0, false);
  }

  private void assertReportAgeAfterFutureStamp(byte[] payload, long expectedAgeUs) {
    commitEntries();
    selectFirm1();
    runOnHost(
        matchingHost,
        () -> replica.unappliedEntries.add(new ScriptedReplica.Entry(1, stampFutureTime(payload))));
    commitEntries();
    assertReportAge(expectedAgeUs);
  }

  private void assertReportAge(long expectedAgeUs) {
    sendBatch(gateway, 1, 1, 1, 10);
    commitEntries();

    long ageUs = matchingHost.getEventLoop(0).getWallTimeUs() - gateway.lastReportTimeUs;
    assertThat(Math.abs(ageUs - expectedAgeUs)).isLessThan(TimeUnit.MINUTES.toMicros(1));
  }

  @Test
  void shouldProposeALargeConfigurationWithinTheEntryLimit() {
    List<InstrumentConfig> instruments =
        IntStream.range(0, ReferenceData.MAX_INSTRUMENT_COUNT)
            .mapToObj(id -> new InstrumentConfig(id, "%064d".formatted(id), Long.MAX_VALUE, 0))
            .toList();
    var cluster =
        new ClusterConfig(
            new UUID(1, 2), CLUSTER.nodes(), List.of(List.of(0)), instruments, 2, 1000);
    matchingHost.killProcess();
    SimulatedHost host = simulator.startNode(0, 1);
    var newReplica = new ScriptedReplica(host);

    runOnHost(
        host,
        () ->
            new MatchingRole(
                    host,
                    0,
                    cluster,
                    cluster.getNode(0),
                    MatchingConfig.SMALL,
                    new OperatorServices(host, 1),
                    new ClusterClock(host.getEventLoop(0), 0),
                    new StartupHeapGuard(host, List.of(0), MatchingConfig.SMALL))
                .restoreMachine(newReplica, new MemoryDisk(1).getRoot(), null)
                .onStart());

    assertThat(newReplica.unappliedEntries)
        .map(entry -> entry.payload().length)
        .isNotEmpty()
        .allMatch(length -> length <= Replica.MAX_ENTRY_BYTES);
  }
}
