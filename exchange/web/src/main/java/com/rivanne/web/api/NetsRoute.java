package com.rivanne.web.api;

import com.rivanne.codec.ByteWriter;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.feed.BatchEncoder;
import com.rivanne.operator.feed.BatchEncoder.Format;
import com.rivanne.operator.feed.EpochFeed;
import com.rivanne.operator.feed.FeedBatch;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.FirmSet;
import com.rivanne.web.server.BodyStream;
import com.rivanne.web.server.RequestScope;
import com.rivanne.web.server.WebResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The feed of complete epochs, with the rows of the caller's firms. Thread-safe. */
final class NetsRoute {
  private static final long DEFAULT_WAIT_MS = 10_000;
  // With the read's timeouts, this stays below the connection's idle timeout.
  private static final long MAX_WAIT_MS = 30_000;

  private final ClusterHistory history;
  private final Authenticator authenticator;
  private final EpochFeed feed;
  private final ReadQueue reads = new ReadQueue();

  private record Options(Format format, Duration maxWait, long historyId, long lastEpoch) {}

  private record BatchStream(BatchEncoder encoder, int rowBytes) implements BodyStream {
    @Override
    public int getRetainedBytes() {
      return rowBytes + 4 * BatchEncoder.PIECE_BYTES;
    }

    @Override
    public boolean writePiece(ByteWriter out) {
      return encoder.writePiece(out);
    }
  }

  NetsRoute(OperatorSession peers, Authenticator authenticator) {
    history = new ClusterHistory(peers, HistoryRoutes.READ_TIMEOUT);
    this.authenticator = authenticator;
    feed =
        new EpochFeed(history, () -> CompletableFuture.completedFuture(authenticator.getAccess()));
  }

  CompletableFuture<WebResponse> readEpochs(Caller caller, Fields fields) {
    fields.allowFields(
        List.of("firm", "history_id", "from_epoch", "to_epoch", "wait_ms", "format"));
    Options options = parseOptions(fields);
    CompletableFuture<FirmSet> firms =
        fields.hasField("firm")
            ? caller.resolveScope(fields).thenApply(scope -> FirmSet.of(scope.firm()))
            : CompletableFuture.completedFuture(caller.credential().firms());
    CompletableFuture<Long> firstEpoch =
        fields.hasField("from_epoch")
            ? CompletableFuture.completedFuture(HistoryRoutes.parseFirstEpoch(fields, 1))
            : reads
                .submitRead(caller.credential(), caller.requestScope(), history::readSettledRange)
                .thenApply(range -> range.firstEpoch());
    return firms
        .thenCombine(firstEpoch, (selected, first) -> createQuery(fields, options, selected, first))
        .thenCompose(query -> readBatch(caller, query, options.maxWait()))
        .thenApply(batch -> createResponse(caller, batch, options.format()));
  }

  private Options parseOptions(Fields fields) {
    return new Options(
        fields.hasField("format")
            ? fields.getEnum("format", List.of(Format.JSON, Format.TSV))
            : Format.JSON,
        Duration.ofMillis(
            fields.hasField("wait_ms")
                ? fields.getLong("wait_ms", 0, MAX_WAIT_MS)
                : DEFAULT_WAIT_MS),
        fields.hasField("history_id")
            ? fields.getLong("history_id", 0, Long.MAX_VALUE)
            : authenticator.getAccess().historyId(),
        HistoryRoutes.getEpoch(fields, "to_epoch", Long.MAX_VALUE));
  }

  private static EpochFeed.Query createQuery(
      Fields fields, Options options, FirmSet firms, long firstEpoch) {
    HistoryRoutes.checkRange(fields, firstEpoch, options.lastEpoch());
    return new EpochFeed.Query(options.historyId(), firstEpoch, options.lastEpoch(), firms);
  }

  private CompletableFuture<FeedBatch> readBatch(
      Caller caller, EpochFeed.Query query, Duration maxWait) {
    RequestScope scope = caller.requestScope();
    return scope
        .resumeAfter(feed.awaitEpoch(query, maxWait, scope.getCancellation()))
        .thenCompose(
            position ->
                reads.submitRead(
                    caller.credential(),
                    scope,
                    () -> feed.readBatch(query, position, scope.getExecutor())));
  }

  private WebResponse createResponse(Caller caller, FeedBatch batch, Format format) {
    if (!authenticator.isValid(caller.credential())) {
      throw caller.createRefusal("was revoked during the read");
    }
    BatchEncoder encoder = new BatchEncoder(format, history::getAssetName);
    encoder.startBatch(batch);
    return WebResponse.ofStream(
        format == Format.TSV ? "text/tab-separated-values" : "application/json",
        new BatchStream(encoder, batch.countRowBytes()));
  }
}
