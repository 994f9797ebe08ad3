package com.rivanne.verification.check;

import com.rivanne.protocol.Instrument;
import com.rivanne.verification.event.Event;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks a record against every {@link Promise}. The rules come from the documentation, and no code
 * is shared with the nodes.
 */
public final class Checker {
  private Checker() {}

  /** Throws {@code InvalidRecordException} if the events do not form a record. */
  public static Verdict checkRecord(List<Event> events) {
    RecordIndex index = new RecordIndex(events);
    Findings findings = new Findings();
    new ResultCheck(index, findings).checkResults();
    ControlTimeline controls = new ControlTimeline(index, findings);
    Map<String, List<Event.Queried>> queries = QueryRouting.groupByInstrument(index);
    for (Instrument instrument : index.getInstruments()) {
      new InstrumentCheck(index, controls, instrument, findings)
          .checkInstrument(queries.getOrDefault(instrument.symbol(), List.of()));
    }
    new StreamCheck(index, findings).checkStreams();
    new SettlementCheck(index, findings).checkSettlement();
    new BustCheck(index, findings).checkBusts();
    new DayCheck(index, findings).checkCloses();
    new TimeCheck(index, findings).checkTimes();
    AdditionCheck.checkAdditions(index, findings);
    new CredentialCheck(events, findings).checkLogons();
    new ProgressCheck(index, findings).checkProgress();
    return new Verdict(
        findings.getResults(),
        events.stream()
            .collect(
                Collectors.groupingBy(
                    Checker::classifyEvent, TreeMap::new, Collectors.counting())));
  }

  private static String classifyEvent(Event event) {
    return switch (event) {
      case Event.Answered answer ->
          ("result " + answer.reason().getStatus().getLabel() + " " + answer.reason().getLabel())
              .strip();
      case Event.Queried query -> query.matches() == null ? "query failed" : "query answered";
      case Event.ReportReceived received when received.report().auctionFill() ->
          "report fill auction";
      case Event.ReportReceived received ->
          ("report "
                  + received.report().kind().getLabel()
                  + " "
                  + received.report().cancelCause().getLabel())
              .strip();
      case Event.MassCancelled call -> "mass cancel " + call.reason().getStatus().getLabel();
      case Event.BustReceived _ -> "report bust";
      case Event.BustAnswered call ->
          "bust " + call.answer().result().name().toLowerCase(Locale.ROOT);
      case Event.DayClosed _ -> "day closed";
      case Event.AdditionUsed use -> "added firm " + use.reason().getStatus().getLabel();
      case Event.AdditionRaced race ->
          "order before an addition " + race.reason().getStatus().getLabel();
      case Event.CredentialChanged change -> change.revoked() ? "token revoked" : "token issued";
      case Event.LogonDecided logon -> logon.accepted() ? "token accepted" : "token refused";
      case Event.Sent _ -> "attempt";
      case Event.NetReceived _ -> "net";
      case Event.Connected _ -> "client instance";
      case Event.FaultInjected _ -> "fault";
      default -> "other";
    };
  }
}
