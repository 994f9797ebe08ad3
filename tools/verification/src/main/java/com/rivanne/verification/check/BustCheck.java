package com.rivanne.verification.check;

import com.rivanne.protocol.ReportKind;
import com.rivanne.verification.event.Event;

/** Applies the {@link BustRules} to a record. */
record BustCheck(RecordIndex index, Findings findings) {
  void checkBusts() {
    // An unfinished record may lack a report, an answer or its last close.
    if (!index.isFinished()) {
      return;
    }
    ReceivedStream reference = index.getReferenceStream();
    var rules =
        new BustRules(
            index.findEvents(Event.DayClosed.class).stream()
                .map(Event.DayClosed::closeEpoch)
                .toList(),
            /* archivedEpoch= */ 0,
            (holds, rule, evidence) ->
                findings.checkThat(Promise.BUSTS, holds, () -> evidence + " violates: " + rule));
    rules.checkBusts(
        reference.getSymbols().stream()
            .flatMap(symbol -> reference.getReports(symbol).stream())
            .filter(report -> report.kind() == ReportKind.FILL)
            .toList(),
        reference.getBusts(),
        index.findEvents(Event.BustAnswered.class).stream()
            .map(Event.BustAnswered::answer)
            .toList());
  }
}
