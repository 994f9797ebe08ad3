package com.rivanne.verification.check;

import com.rivanne.client.BustReport;
import com.rivanne.client.Net;
import com.rivanne.client.Report;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Participant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What one participant received, over all of its client instances. */
final class ReceivedStream {
  private final Participant participant;
  private final Map<String, List<Event.ReportReceived>> receiptsByInstrument = new TreeMap<>();
  private final List<BustReport> busts = new ArrayList<>();
  private final List<Net> nets = new ArrayList<>();

  ReceivedStream(Participant participant) {
    this.participant = participant;
  }

  void addReport(Event.ReportReceived received) {
    receiptsByInstrument
        .computeIfAbsent(received.report().instrument(), _ -> new ArrayList<>())
        .add(received);
  }

  void addBust(BustReport bust) {
    busts.add(bust);
  }

  /** Sorts stably by instrument, because the reports of different instruments interleave freely. */
  List<BustReport> getBusts() {
    return busts.stream().sorted(Comparator.comparing(BustReport::instrument)).toList();
  }

  void addNet(Net net) {
    nets.add(net);
  }

  Participant getParticipant() {
    return participant;
  }

  Set<String> getSymbols() {
    return receiptsByInstrument.keySet();
  }

  List<Event.ReportReceived> getReceipts(String symbol) {
    return receiptsByInstrument.getOrDefault(symbol, List.of());
  }

  List<Report> getReports(String symbol) {
    return getReceipts(symbol).stream().map(Event.ReportReceived::report).toList();
  }

  List<Net> getNets() {
    return nets;
  }
}
