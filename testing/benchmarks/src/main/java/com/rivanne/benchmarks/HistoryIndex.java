package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.history.Lookup;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.RecordWindow;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.io.IOException;
import java.util.Arrays;

/** Rivanne's histories. Each request is recorded as rejected, which stores it without a book. */
final class HistoryIndex implements DuplicateIndex {
  private final HistoryHost host = new HistoryHost();
  private final OrderRequest[] requests = new OrderRequest[RecordWindow.CAPACITY];
  private final ShardHistory[] histories;

  HistoryIndex(int shardCount) throws IOException {
    histories = new ShardHistory[shardCount];
    Arrays.setAll(histories, host::createHistory);
  }

  @Override
  public int addRequests(int shard, RequestRecord[] records, int recordCount) {
    ShardHistory history = histories[shard];
    for (int index = 0; index < recordCount; index++) {
      requests[index] = records[index].getRequest();
    }
    history.getRequests().preloadLookups(requests, recordCount);
    int duplicateCount = 0;
    for (int index = 0; index < recordCount; index++) {
      if (awaitLookup(history, requests[index]) == Lookup.FOUND) {
        duplicateCount++;
      } else {
        history.getRecorder().appendRejected(requests[index], Reason.BOOK_FULL);
      }
      history.getRequests().finishRequest(requests[index]);
    }
    host.runCompletions();
    return duplicateCount;
  }

  @Override
  public void close() throws IOException {
    host.close();
  }

  private Lookup awaitLookup(ShardHistory history, OrderRequest request) {
    Lookup lookup = history.getRequests().findResult(request);
    while (lookup == Lookup.PENDING) {
      host.awaitCompletion();
      lookup = history.getRequests().findResult(request);
    }
    return lookup;
  }
}
