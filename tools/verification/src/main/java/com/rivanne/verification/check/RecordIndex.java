package com.rivanne.verification.check;

import com.rivanne.client.Request;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReportKind;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.InvalidRecordException;
import com.rivanne.verification.event.Participant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The events of a record, arranged by request and by stream. Read-only once constructed. */
final class RecordIndex {
  private final List<Event> events;
  private final List<Instrument> instruments;
  private final List<Attempt> attempts = new ArrayList<>();
  private final Map<Request, RequestHistory> requests = new LinkedHashMap<>();
  private final Map<String, List<RequestHistory>> requestsByInstrument;
  private final Map<String, ReceivedStream> streamsByName = new LinkedHashMap<>();
  private final Map<Integer, ReceivedStream> streamsByClientId = new HashMap<>();
  private final Map<ReportKey, Long> firstReceiptsNs = new HashMap<>();

  RecordIndex(List<Event> events) {
    if (events.isEmpty() || !(events.getFirst() instanceof Event.Started started)) {
      throw new InvalidRecordException("the first event is not Started");
    }
    this.events = events;
    instruments = started.instruments();
    indexEvents();
    requestsByInstrument =
        requests.values().stream()
            .collect(Collectors.groupingBy(history -> history.getRequest().instrument()));
  }

  /** Returns whether the streams are complete, so that a missing event is a violation. */
  boolean isFinished() {
    return events.getLast() instanceof Event.Finished;
  }

  List<Event> getEvents() {
    return events;
  }

  <T extends Event> List<T> findEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<Instrument> getInstruments() {
    return instruments;
  }

  /** Returns the attempts in send order. */
  List<Attempt> getAttempts() {
    return attempts;
  }

  Collection<RequestHistory> getRequests() {
    return requests.values();
  }

  /** Returns whether a cancel-on-disconnect session may be the one that entered {@code request}. */
  boolean isMonitored(Request request) {
    return Objects.requireNonNull(requests.get(request)).getAttempts().stream()
        .filter(attempt -> !attempt.isRefused())
        .anyMatch(
            attempt -> getStream(attempt.sent().clientId()).getParticipant().cancelOnDisconnect());
  }

  List<RequestHistory> getRequests(String symbol) {
    return requestsByInstrument.getOrDefault(symbol, List.of());
  }

  /** Returns when any client first learned the request's outcome, from a result or a report. */
  long getFirstObservationNs(RequestHistory history) {
    long resultNs = history.getDecision().timeNs();
    ReportKey key = ReportKey.ofFirstReport(history.getRequest());
    return history.isAccepted()
        ? Math.min(resultNs, firstReceiptsNs.getOrDefault(key, resultNs))
        : resultNs;
  }

  Collection<ReceivedStream> getStreams() {
    return streamsByName.values();
  }

  ReceivedStream getReferenceStream() {
    ReceivedStream stream = streamsByName.get(Participant.REFERENCE_NAME);
    if (stream == null) {
      throw new InvalidRecordException("the reference participant has no Connected event");
    }
    return stream;
  }

  ReceivedStream getStream(int clientId) {
    ReceivedStream stream = streamsByClientId.get(clientId);
    if (stream == null) {
      throw new InvalidRecordException("client " + clientId + " has no Connected event");
    }
    return stream;
  }

  private void indexEvents() {
    Map<Long, Event.Answered> answersBySentNs = new HashMap<>();
    findEvents(Event.Answered.class)
        .forEach(answer -> answersBySentNs.put(answer.sentNs(), answer));
    Map<Integer, Long> fillEpochsByClientId = new HashMap<>();
    for (Event event : events) {
      switch (event) {
        case Event.Connected(_, int clientId, Participant participant) ->
            streamsByClientId.put(
                clientId,
                streamsByName.computeIfAbsent(
                    participant.name(), _ -> new ReceivedStream(participant)));
        case Event.Sent sent -> {
          long causeEpoch = fillEpochsByClientId.getOrDefault(sent.clientId(), 0L);
          Attempt attempt = new Attempt(sent, answersBySentNs.get(sent.timeNs()), causeEpoch);
          attempts.add(attempt);
          requests.computeIfAbsent(sent.request(), RequestHistory::new).addAttempt(attempt);
        }
        case Event.ReportReceived received -> {
          getStream(received.clientId()).addReport(received);
          firstReceiptsNs.putIfAbsent(ReportKey.of(received.report()), received.timeNs());
          if (received.report().kind() == ReportKind.FILL) {
            fillEpochsByClientId.merge(received.clientId(), received.report().epoch(), Math::max);
          }
        }
        case Event.BustReceived received -> getStream(received.clientId()).addBust(received.bust());
        case Event.NetReceived received -> getStream(received.clientId()).addNet(received.net());
        default -> {}
      }
    }
  }
}
