package com.rivanne.verification.check;

import com.rivanne.verification.event.Participant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Checks that each stream equals the part of the reference stream that it selects. */
record StreamCheck(RecordIndex index, Findings findings) {
  void checkStreams() {
    ReceivedStream reference = index.getReferenceStream();
    for (ReceivedStream stream : index.getStreams()) {
      if (stream.equals(reference)) {
        continue;
      }
      Participant participant = stream.getParticipant();
      Set<String> symbols = new TreeSet<>(reference.getSymbols());
      symbols.addAll(stream.getSymbols());
      for (String symbol : symbols) {
        compareEvents(
            participant,
            reference.getReports(symbol).stream().filter(participant::selectsReport).toList(),
            stream.getReports(symbol));
      }
      // Unlike each instrument's, the sorted busts of an unfinished stream are no prefix.
      if (index.isFinished()) {
        compareEvents(
            participant,
            reference.getBusts().stream().filter(participant::selectsBust).toList(),
            stream.getBusts());
      }
      compareEvents(
          participant,
          reference.getNets().stream().filter(participant::selectsNet).toList(),
          stream.getNets());
    }
  }

  /** In an unfinished record, either list may be a prefix of the other. */
  private <T> void compareEvents(Participant participant, List<T> expected, List<T> actual) {
    int count =
        index.isFinished()
            ? Math.max(expected.size(), actual.size())
            : Math.min(expected.size(), actual.size());
    for (int position = 0; position < count; position++) {
      Object expectedEvent = position < expected.size() ? expected.get(position) : "nothing";
      Object actualEvent = position < actual.size() ? actual.get(position) : "nothing";
      if (!findings.checkThat(
          Promise.STREAMS,
          expectedEvent.equals(actualEvent),
          () ->
              "%s received %s where the reference received %s"
                  .formatted(participant.name(), actualEvent, expectedEvent))) {
        return;
      }
    }
  }
}
