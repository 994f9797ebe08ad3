package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.session.ConfirmationTracker;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.util.ArrayList;
import java.util.List;

/** Sends each mass cancel to its shards, and merges their results into one answer. Loop-owned. */
final class MassCancels {
  private final ClientSession client;
  private final OrderSubmitter submitter;
  private final ConfirmationTracker confirmations;
  private final ShardQueues submissions;
  private final ShardDays days;
  private final DirectAnswers answers;
  private final AnswerSequencer sequencer;

  MassCancels(
      OrderContext context,
      ShardQueues submissions,
      ShardDays days,
      DirectAnswers answers,
      AnswerSequencer sequencer) {
    client = context.client();
    submitter = context.submitter();
    confirmations = context.confirmations();
    this.submissions = submissions;
    this.days = days;
    this.answers = answers;
    this.sequencer = sequencer;
  }

  void startRequest(FixRequest request, MassCancel massCancel, RequestDate date) {
    ReferenceData referenceData = client.getLogon().referenceData();
    List<OrderRequest> shardRequests = massCancel.toShardRequests(referenceData);
    answers.addRequest(request, Math.max(request.getWeight(), shardRequests.size()));
    List<MassCancelResult> results = new ArrayList<>();
    for (OrderRequest shardRequest : shardRequests) {
      int shard = referenceData.findShard(shardRequest);
      confirmations.stampRequest(shardRequest, shard);
      // A later mass status waits for this.
      ShardQueues.Entry position = sequencer.reserveAnswer(shard);
      OrderSubmitter.ResultCallback callback =
          (reason, cancelledCount, day) -> {
            days.recordOpenDay(shard, day);
            confirmations.onResult(shard, reason, request.tradingDay() < days.getOpenDay(shard));
            results.add(new MassCancelResult(massCancel, reason, cancelledCount, day));
            if (results.size() == shardRequests.size()) {
              if (hidesExecution(results)) {
                confirmations.onUnknownResult();
              }
              sendAnswer(
                  request,
                  results.stream().reduce(MassCancelResult::mergeWith).orElseThrow(),
                  days.getOpenDay(shard));
            }
            sequencer.releaseAnswer(position);
          };
      submissions
          .addEntry(shard)
          .runInOrder(
              () -> {
                ShardDays.stampRequest(request, date.applyTo(shardRequest));
                submitter.attemptRequest(shardRequest, callback);
              });
    }
  }

  /** Returns whether the merged answer asks for a retry, although a shard may have executed it. */
  private static boolean hidesExecution(List<MassCancelResult> results) {
    return results.stream().anyMatch(result -> !result.reason().getStatus().isFinal())
        && results.stream()
            .anyMatch(
                result -> result.reason() == Reason.NONE || result.reason() == Reason.TIMEOUT);
  }

  private void sendAnswer(FixRequest request, MassCancelResult result, int currentDay) {
    Reason reason = result.reason();
    answers.recordIfProvisional(request, reason);
    answers.sendNow(
        request,
        switch (reason.getStatus()) {
          case ACCEPTED ->
              DayNotes.appendNote(
                  Answers.createMassCancelReport(request, reason, result.cancelledOrderCount()),
                  DayNotes.describeResultDay(result.tradingDay(), currentDay));
          case REJECTED -> Answers.createRejection(request, reason, reason.getLabel(), null);
          default -> Answers.createBusinessRefusal(request, reason);
        });
  }
}
