package com.rivanne.node.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.OpenCounts;
import com.rivanne.cluster.ledger.CreditRequest;
import com.rivanne.cluster.ledger.CreditResponse;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.node.sealing.SettlementMessage.ExposureRequest;
import com.rivanne.protocol.FirmSet;
import com.rivanne.settlement.CreditCounter;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one credit count after another while this replica leads the ledger and any shard has a
 * credit limit. Each starts with a cut. Owned by the ledger's event loop.
 */
final class CreditCollector {
  // How long a read waits for a count that started after it.
  private static final long READ_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(600);
  // Covers the shards' tolerances, and what a firm usually adds in one count.
  private static final int PERCENT_MARGIN = 10;

  private final EventLoop loop;
  private final SettlementLinks links;
  private final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
  private @Nullable CreditCounter counter;
  private long countId;
  private int repeatCount;

  private record PendingRead(
      CreditRequest request, long minCountId, long deadlineNs, Consumer<LedgerMessage> callback) {}

  CreditCollector(EventLoop loop, SettlementLinks links) {
    this.loop = loop;
    this.links = links;
  }

  void startCounting(long term) {
    countId = Math.max(countId, term << Integer.SIZE);
  }

  @Nullable OpenCounts getOpenCounts() {
    return counter == null ? null : counter.getOpenCounts();
  }

  /** Call before each cut. */
  void advanceCount() {
    if (links.getAllLinks().stream().noneMatch(SettlementLink::hasCreditLimits)) {
      counter = null;
    } else if (counter == null || counter.isBroken()) {
      counter = new CreditCounter(links.getShardCount(), ++countId);
    } else {
      repeatCount++;
      for (int shard : counter.listSilentShards()) {
        requestReport(shard, counter.getOpenCounts().countsByShard().get(shard).id());
      }
      if (counter.checkCountDue()) {
        counter.startNextCount(listReadFirms(counter));
        countId = counter.getCount().id();
      }
    }
    answerDueReads();
  }

  void addReport(int shard, ExposureReport report) {
    if (shard >= links.getShardCount()) {
      throw new MalformedDataException("exposure report of unknown shard " + shard);
    }
    if (counter != null) {
      counter.addReport(shard, report);
      answerDueReads();
    }
  }

  /** Answers with a count that follows this call, or with what there is after a timeout. */
  void readExposures(CreditRequest request, Consumer<LedgerMessage> callback) {
    reads.add(new PendingRead(request, countId + 1, loop.getTimeNs() + READ_TIMEOUT_NS, callback));
  }

  void stopCounting() {
    counter = null;
    reads.forEach(
        read ->
            read.callback().accept(CreditResponse.createRefusal(read.request(), "not the leader")));
    reads.clear();
  }

  /** Returns the firms that the answers of the waiting reads are likely to have. */
  private FirmSet listReadFirms(CreditCounter source) {
    FirmSet firms = FirmSet.EMPTY;
    for (PendingRead read : reads) {
      CreditRequest request = read.request();
      List<CreditResponse.Row> rows =
          listRows(source, request, Math.max(0, request.minPercent() - PERCENT_MARGIN));
      firms = firms.union(FirmSet.of(rows.stream().mapToInt(CreditResponse.Row::firm).toArray()));
    }
    return firms;
  }

  /** Asks the replicas in turn, because the shard's leader may not reach this node. */
  private void requestReport(int shard, long openCountId) {
    List<SettlementLink> sources = listSources(shard);
    if (!sources.isEmpty()) {
      sources
          .get(Math.floorMod(repeatCount, sources.size()))
          .sendMessage(new ExposureRequest(shard, openCountId));
    }
  }

  private List<SettlementLink> listSources(int shard) {
    return links.listReportingLinks(shard).stream()
        .filter(link -> link.isResponsive() && link.findStatus(shard) != null)
        .toList();
  }

  private void answerDueReads() {
    while (!reads.isEmpty() && isDue(reads.getFirst())) {
      PendingRead read = reads.removeFirst();
      read.callback().accept(createResponse(read.request()));
    }
  }

  private boolean isDue(PendingRead read) {
    return loop.getTimeNs() - read.deadlineNs() >= 0
        || counter == null
        || (counter.hasAllReports() && countId >= read.minCountId());
  }

  private CreditResponse createResponse(CreditRequest request) {
    CreditCounter source = counter;
    if (source == null) {
      List<Integer> silentShards =
          IntStream.range(0, links.getShardCount())
              .filter(shard -> listSources(shard).isEmpty())
              .boxed()
              .toList();
      return silentShards.size() < links.getShardCount()
          ? new CreditResponse(request.requestId(), "", silentShards, List.of())
          : CreditResponse.createRefusal(request, "the leader reaches no shard");
    }
    if (!source.hasTotals()) {
      return CreditResponse.createRefusal(
          request, "the count of exposures waits for shards " + source.listMissingShards());
    }
    List<CreditResponse.Row> rows = listRows(source, request, request.minPercent());
    return new CreditResponse(request.requestId(), "", source.listMissingShards(), rows);
  }

  private static List<CreditResponse.Row> listRows(
      CreditCounter source, CreditRequest request, int minPercent) {
    FirmSet limitedFirms = source.listLimitedFirms();
    return request
        .firms()
        .limitTo(ClusterConfig.MAX_FIRM_COUNT)
        .streamFirms()
        .filter(firm -> firm >= request.firstFirm() && limitedFirms.contains(firm))
        .mapToObj(firm -> new CreditResponse.Row(firm, source.describeFirm(firm)))
        .filter(row -> minPercent == 0 || row.exposure().getUsedPercent() > minPercent)
        .limit(CreditResponse.MAX_ROW_COUNT)
        .toList();
  }
}
