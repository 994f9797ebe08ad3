package com.rivanne.operator.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.CreditRequest;
import com.rivanne.cluster.ledger.CreditResponse;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.operator.GroupCaller;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.UnusableResponseException;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the firms' credit usage from the ledger's leader. A failure is an {@link
 * OperatorException}. Thread-safe.
 */
public final class CreditClient {
  // One attempt, a quarter of this, must outlast the leader's wait for a count.
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(3);

  private final OperatorSession session;
  private final GroupCaller caller;

  /**
   * The limited firms in order.
   *
   * @param staleShards the shards whose parts are from before the read
   */
  public record Usage(List<CreditResponse.Row> rows, SortedSet<Integer> staleShards) {}

  public CreditClient(OperatorSession session, Duration timeout) {
    this.session = session;
    caller =
        new GroupCaller(
            session,
            ClusterConfig.LEDGER_GROUP_ID,
            ServiceId.LEDGER,
            Collections.max(List.of(timeout, MIN_TIMEOUT)));
  }

  /**
   * Reads those of {@code firms} that the session lists and that have a limit.
   *
   * @param minPercent unless 0, leaves out the firms that use no more than this share of any limit
   */
  public CompletableFuture<Usage> readUsage(FirmSet firms, int minPercent) {
    return readPages(
        new CreditRequest(0, firms.limitTo(session.getConfig().firmCount()), 1, minPercent),
        new Usage(new ArrayList<>(), new TreeSet<>()));
  }

  private CompletableFuture<Usage> readPages(CreditRequest request, Usage usage) {
    return sendRequest(request)
        .thenCompose(
            page -> {
              usage.rows().addAll(page.rows());
              usage.staleShards().addAll(page.staleShards());
              if (page.rows().size() < CreditResponse.MAX_ROW_COUNT) {
                return CompletableFuture.completedFuture(usage);
              }
              int nextFirm = page.rows().getLast().firm() + 1;
              return readPages(
                  new CreditRequest(0, request.firms(), nextFirm, request.minPercent()), usage);
            });
  }

  private CompletableFuture<CreditResponse> sendRequest(CreditRequest request) {
    return caller.sendRequest(
        frame -> {
          frame.writeByte(LedgerMessage.VERSION);
          request.writeTo(frame);
        },
        frame -> {
          CreditResponse response =
              UnusableResponseException.requireType(
                  LedgerMessage.readFrom(frame), CreditResponse.class);
          if (!response.refusal().isEmpty()) {
            throw new UnusableResponseException(response.refusal());
          }
          return response;
        });
  }
}
