package com.rivanne.recovery;

import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.replicationapi.RecoveryResponse;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Sends {@link RecoveryRequest}s and waits for their responses. Not for use on an event loop. */
final class RecoveryClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PLAN_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final OperatorSession session;
  private final FutureWaiter waiter;
  private final Duration stepTimeout;

  RecoveryClient(OperatorSession session, FutureWaiter waiter, Duration stepTimeout) {
    this.session = session;
    this.waiter = waiter;
    this.stepTimeout = stepTimeout;
  }

  ClusterStatus collectStatus() {
    return waiter.awaitResult(new StatusCollector(session, STATUS_TIMEOUT).collectStatus());
  }

  void closeVenue() {
    waiter.awaitResult(new AccessClient(session, stepTimeout).closeVenue());
  }

  /**
   * Returns the status once every forced leader, also of an earlier run, has taken office or given
   * up. Throws after the timeout of a step.
   */
  ClusterStatus collectStatusAfterCopies() {
    EventLoop loop = session.getEventLoop();
    long startNs = loop.getTimeNs();
    ClusterStatus status = collectStatus();
    while (status.getLedger().isCopyingFromForcedLeader()
        || status.getShards().stream().anyMatch(GroupView::isCopyingFromForcedLeader)) {
      if (loop.getTimeNs() - startNs >= stepTimeout.toNanos()) {
        throw new OperatorException(
            "replicas are still copying a survivor's data after %d s; try again, with a longer --timeout"
                .formatted(stepTimeout.toSeconds()));
      }
      waiter.awaitResult(AsyncLoop.waitFor(loop, POLL_INTERVAL));
      status = collectStatus();
    }
    return status;
  }

  /** Repeats {@code request} until {@code node}, whose group has no leader, reports it as done. */
  RecoveryResponse runStep(NodeConfig node, RecoveryRequest request) {
    return pollUntilDone(
        request,
        () -> Optional.of(waiter.awaitResult(sendRequest(node, request))),
        group -> group.findLeader().isPresent());
  }

  /** Repeats {@code request} until a leader of {@code minTerm} or later reports it as done. */
  RecoveryResponse runStepOnLeader(RecoveryRequest request, long minTerm) {
    return runStepOnLeader(request, response -> response.term() >= minTerm);
  }

  /** Repeats {@code request} until a leader reports it as done, with an expected response. */
  RecoveryResponse runStepOnLeader(
      RecoveryRequest request, Predicate<RecoveryResponse> isExpected) {
    return pollUntilDone(
        request,
        () -> sendToLeader(request).filter(isExpected),
        group -> group.isMajorityLost() && !group.isCopyingFromForcedLeader());
  }

  /** Sends {@code request} once, and returns whether a leader has reported it as done. */
  boolean tryStepOnLeader(RecoveryRequest request) {
    return sendToLeader(request).filter(RecoveryResponse::done).isPresent();
  }

  /** Returns nothing without a leader, or if that fails before it has answered. */
  private Optional<RecoveryResponse> sendToLeader(RecoveryRequest request) {
    return collectStatus()
        .getGroup(request.groupId())
        .findLeader()
        .flatMap(
            leader ->
                waiter.awaitResult(
                    sendRequest(leader, request)
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty())));
  }

  private RecoveryResponse pollUntilDone(
      RecoveryRequest request,
      Supplier<Optional<RecoveryResponse>> attempt,
      Predicate<GroupView> preventsStep) {
    EventLoop loop = session.getEventLoop();
    long startNs = loop.getTimeNs();
    long checkTimeNs = startNs;
    while (loop.getTimeNs() - startNs < stepTimeout.toNanos()) {
      Optional<RecoveryResponse> response = attempt.get().filter(RecoveryResponse::done);
      if (response.isPresent()) {
        return response.get();
      }
      if (loop.getTimeNs() - checkTimeNs >= PLAN_CHECK_INTERVAL.toNanos()) {
        if (preventsStep.test(collectStatus().getGroup(request.groupId()))) {
          throw new OutdatedPlanException(
              "the leader of %s changed before step %s; check 'rivanne status' and try again"
                  .formatted(GroupNames.getDisplayName(request.groupId()), request.step()));
        }
        checkTimeNs = loop.getTimeNs();
      }
      waiter.awaitResult(AsyncLoop.waitFor(loop, POLL_INTERVAL));
    }
    throw new OperatorException(
        "%s did not complete step %s within %d s; check 'rivanne status' and try again"
            .formatted(
                GroupNames.getDisplayName(request.groupId()),
                request.step(),
                stepTimeout.toSeconds()));
  }

  private CompletableFuture<RecoveryResponse> sendRequest(
      NodeConfig node, RecoveryRequest request) {
    Endpoint.Service endpoint =
        session.getConfig().getEndpoint(node.id(), request.groupId(), ServiceId.RECOVERY);
    return session.sendRequest(endpoint, request::writeTo, RecoveryResponse::readFrom, stepTimeout);
  }
}
