package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.wire.Query;

/** Rejects a request for an unlisted symbol once shard 0 has stored that rejection. Loop-owned. */
final class UnlistedSymbols {
  private final ClientSession client;
  private final DirectAnswers answers;

  UnlistedSymbols(ClientSession client, DirectAnswers answers) {
    this.client = client;
    this.answers = answers;
  }

  void rejectRequest(FixRequest request, ReferenceRejection rejection) {
    answers.addRequest(request, request.getWeight());
    client.submitQuery(
        Query.forRejection(rejection),
        // With NONE the symbol has just been added, but later requests have overtaken this one.
        result ->
            sendAnswer(
                request, result.reason() == Reason.NONE ? Reason.NO_LEADER : result.reason()));
  }

  void sendAnswer(FixRequest request, Reason reason) {
    answers.recordIfProvisional(request, reason);
    answers.sendNow(
        request,
        switch (reason.getStatus()) {
          case REJECTED -> Answers.createRejection(request, reason, reason.getLabel(), null);
          case UNKNOWN -> Answers.createUnknownOutcome(request, reason.getLabel());
          default -> Answers.createUnlistedRefusal(request, reason);
        });
  }
}
