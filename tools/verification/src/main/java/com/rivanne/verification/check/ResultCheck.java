package com.rivanne.verification.check;

import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.verification.event.Event;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that the results of all attempts agree with each other. */
record ResultCheck(RecordIndex index, Findings findings) {
  private static final Set<Reason> SHARD_REFUSALS =
      EnumSet.of(
          Reason.SETTLEMENT_LAG, Reason.DISK_FULL, Reason.CREDIT_PENDING, Reason.OUT_OF_ORDER);

  void checkResults() {
    Map<RequestKey, RequestHistory> owners = new HashMap<>();
    Set<Long> orderIds = new HashSet<>();
    for (RequestHistory history : index.getRequests()) {
      history.getAttempts().forEach(attempt -> checkRetry(history, attempt));
      if (history.isKeyOwner()) {
        RequestHistory other = owners.put(RequestKey.of(history.getRequest()), history);
        findings.checkThat(
            Promise.IDEMPOTENCE,
            other == null,
            () -> "one ID was used by " + history + " and by " + other);
      }
      if (history.isAccepted() && history.getRequest().action() == Action.NEW) {
        findings.checkThat(
            Promise.IDEMPOTENCE,
            orderIds.add(history.getDecision().orderId()),
            () -> "another order has the order ID of " + history);
      }
    }
    checkRefusals();
  }

  private void checkRetry(RequestHistory history, Attempt attempt) {
    Event.Answered answer = attempt.answer();
    Event.Answered decision = history.getDecision();
    if (answer == null || answer.equals(decision)) {
      return;
    }
    if (attempt.getStatus().isFinal()) {
      findings.checkThat(
          Promise.IDEMPOTENCE,
          answer.reason() == decision.reason() && answer.orderId() == decision.orderId(),
          () -> "the final results differ for " + history);
    } else if (answer.sentNs() > decision.timeNs() && !isRetriedByClient(attempt)) {
      findings.checkThat(
          Promise.REFUSALS,
          !SHARD_REFUSALS.contains(answer.reason()),
          () -> "the shard refused a retry of the decided " + history);
    }
  }

  /** Such an attempt can time out unsent, with the reason that blocked its predecessor. */
  private boolean isRetriedByClient(Attempt attempt) {
    return index.getStream(attempt.sent().clientId()).getParticipant().retryRefusals();
  }

  private void checkCancelPasses(Attempt attempt) {
    Event.Answered answer = attempt.answer();
    if (answer != null
        && attempt.sent().request().action() == Action.CANCEL
        && !isRetriedByClient(attempt)) {
      findings.checkThat(
          Promise.REFUSALS,
          answer.reason() != Reason.SETTLEMENT_LAG && answer.reason() != Reason.CREDIT_PENDING,
          () -> answer.reason().getLabel() + " refused the cancel " + attempt);
    }
  }

  private void checkRefusals() {
    record ClientRequest(int clientId, Request request) {}
    Set<ClientRequest> unknownRequests = new HashSet<>();
    List<Attempt> attempts =
        index.getAttempts().stream()
            .sorted(Comparator.comparingLong(Attempt::getAnsweredNs))
            .toList();
    for (Attempt attempt : attempts) {
      var request = new ClientRequest(attempt.sent().clientId(), attempt.sent().request());
      if (attempt.isRefused()) {
        checkCancelPasses(attempt);
        findings.checkThat(
            Promise.REFUSALS,
            !unknownRequests.contains(request),
            () -> "a refusal followed an unknown result: " + attempt);
      } else if (attempt.getStatus() == ResultStatus.UNKNOWN) {
        unknownRequests.add(request);
      } else {
        unknownRequests.remove(request);
      }
    }
  }
}
