package com.rivanne.fix.orders;

import com.rivanne.fix.message.FixRequest;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the rejection of a request for a firm that the gateway has not announced to the session.
 * Only the gateway knows whether the credential covers an unlisted firm. If it does, the shards
 * store {@link Reason#UNKNOWN_FIRM}, which outlasts the firm's addition. Loop-owned.
 */
final class UnlistedFirms {
  private final OrderSubmitter submitter;

  UnlistedFirms(OrderSubmitter submitter) {
    this.submitter = submitter;
  }

  /** Executes none of {@code shardRequests}, even if their firm has just been added. */
  void findRejection(
      FixRequest request, List<OrderRequest> shardRequests, Consumer<Reason> callback) {
    List<Reason> reasons = new ArrayList<>();
    for (OrderRequest shardRequest : shardRequests) {
      ShardDays.stampRequest(request, shardRequest);
      submitter.attemptRequest(
          shardRequest.setResolveOnly(true),
          (reason, _, _) -> {
            reasons.add(reason);
            if (reasons.size() == shardRequests.size()) {
              // This session gets no report of a request that another has executed.
              boolean isDecided =
                  reason.getStatus() != ResultStatus.ACCEPTED
                      && reasons.stream().allMatch(reason::equals);
              callback.accept(isDecided ? reason : Reason.TIMEOUT);
            }
          });
    }
  }
}
