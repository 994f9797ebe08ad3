package com.rivanne.gateway;

import com.rivanne.cluster.shard.QueryResponse;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The committed state of one shard, which every {@link FakeMatchingNode} sees. */
final class FakeShard {
  final int number;
  final List<ExecutionReport> reports = new ArrayList<>();
  final List<RequestRecord> appliedRequests = new ArrayList<>();
  long openEpoch = 1;
  long term;
  long tenure;
  long lastBatchFillEpoch;
  int batchCount;
  int pageCount;
  int pagedReportCount;
  long maxPageSequence = Long.MAX_VALUE;
  Reason refusal = Reason.NONE;
  Reason unlistedReason = Reason.UNKNOWN_INSTRUMENT;
  List<QueryResult.Match> extraMatches = List.of();

  private final Map<ClientOrderId, Long> orderIds = new HashMap<>();

  FakeShard(int number) {
    this.number = number;
  }

  /** Returns the order ID, which is the first one again for a duplicate. */
  long applyRequest(RequestRecord requestRecord) {
    OrderRequest request = requestRecord.getRequest();
    return orderIds.computeIfAbsent(
        request.getClientOrderId(),
        id -> {
          appliedRequests.add(requestRecord);
          return appendReport(request.getFirm(), ReportKind.ACCEPTED, id).getOrderId();
        });
  }

  ExecutionReport appendReport(int firm, ReportKind kind, ClientOrderId id) {
    long sequence = reports.size() + 1L;
    ExecutionReport report =
        new ExecutionReport()
            .setSequence(sequence)
            .setKind(kind)
            .setFirm(firm)
            .setEpoch(openEpoch)
            .setInstrumentId(number)
            .setOrderId(OrderIds.createOrderId(number, sequence));
    report.getClientOrderId().copyFrom(id);
    reports.add(report);
    return report;
  }

  List<Long> selectSequences(FirmSet firms, int topicMask, long afterSequence) {
    return reports.stream()
        .skip(afterSequence)
        .filter(report -> firms.contains(report.getFirm()))
        .filter(report -> report.getKind().getTopic().isSelectedBy(topicMask))
        .map(ExecutionReport::getSequence)
        .toList();
  }

  QueryResponse answerQuery(Query query) {
    if (query.rejection() != null) {
      return new QueryResponse(
          number, query.firm(), new QueryResult(query.queryId(), unlistedReason, List.of()));
    }
    if (query.listPosition() != null) {
      var end = new ListPosition(number, 1, ListPosition.SCANNED, 0, 0);
      return new QueryResponse(
          number, query.firm(), new QueryResult(query.queryId(), Reason.NONE, List.of(), 0, end));
    }
    List<QueryResult.Match> matches = new ArrayList<>(extraMatches);
    int firm = query.firm();
    for (ExecutionReport report : reports) {
      boolean hasId =
          report.getOrderId() == query.orderId()
              || report.getClientOrderId().equals(query.clientOrderId());
      if (hasId && (firm == Query.ANY_FIRM || firm == report.getFirm())) {
        firm = report.getFirm();
        matches.add(
            new QueryResult.Match(
                number, report.getOrderId(), OrderStatus.LIVE, Reason.NONE, 0, 1));
      }
    }
    return new QueryResponse(number, firm, new QueryResult(query.queryId(), Reason.NONE, matches));
  }
}
