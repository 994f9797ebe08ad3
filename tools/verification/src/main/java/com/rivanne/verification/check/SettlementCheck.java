package com.rivanne.verification.check;

import com.rivanne.client.BustReport;
import com.rivanne.client.Net;
import com.rivanne.client.Report;
import com.rivanne.protocol.ReportKind;
import com.rivanne.verification.check.ExpectedNets.Account;
import com.rivanne.verification.event.Event;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Recomputes the nets from the fills, and checks the order of epochs and the window. Used once. */
final class SettlementCheck {
  private static final int WINDOW_EPOCHS = 100;

  private final RecordIndex index;
  private final Findings findings;
  private final Map<ReceivedStream, Long> settledEpochsByStream = new HashMap<>();
  private final RunningMaximum settledEpoch = new RunningMaximum();
  private final RunningMaximum admittedEpoch = new RunningMaximum();

  private record EpochAsset(long epoch, String asset) {}

  SettlementCheck(RecordIndex index, Findings findings) {
    this.index = index;
    this.findings = findings;
  }

  void checkSettlement() {
    for (Event event : index.getEvents()) {
      switch (event) {
        case Event.ReportReceived(long timeNs, _, Report report)
            when report.kind() != ReportKind.CANCELLED ->
            admittedEpoch.addValue(timeNs, report.epoch());
        case Event.BustReceived received ->
            admittedEpoch.addValue(received.timeNs(), received.bust().epoch());
        case Event.NetReceived received ->
            checkUnsettled(received, received.clientId(), received.net().epoch());
        case Event.EpochSettled notice -> {
          checkUnsettled(notice, notice.clientId(), notice.epoch());
          settledEpochsByStream.put(index.getStream(notice.clientId()), notice.epoch());
          settledEpoch.addValue(notice.timeNs(), notice.epoch());
        }
        case Event.LedgerRead read -> checkLedgerRead(read);
        default -> {}
      }
    }
    ReceivedStream reference = index.getReferenceStream();
    checkNets(
        reference,
        index.isFinished() ? Long.MAX_VALUE : settledEpochsByStream.getOrDefault(reference, 0L));
  }

  private void checkUnsettled(Event event, int clientId, long epoch) {
    long announcedEpoch = settledEpochsByStream.getOrDefault(index.getStream(clientId), -1L);
    findings.checkThat(
        Promise.SETTLEMENT,
        epoch > announcedEpoch,
        () -> event + " arrived after epoch " + announcedEpoch + " had settled");
  }

  private void checkLedgerRead(Event.LedgerRead read) {
    long knownEpoch = settledEpoch.getMaximumAt(read.sentNs());
    findings.checkThat(
        Promise.SETTLEMENT,
        read.settledEpoch() >= knownEpoch,
        () -> read + " started after epoch " + knownEpoch + " had settled");
    settledEpoch.addValue(read.timeNs(), read.settledEpoch());
    long orderEpoch = admittedEpoch.getMaximumAt(read.sentNs());
    findings.checkThat(
        Promise.SETTLEMENT_WINDOW,
        orderEpoch - read.settledEpoch() <= WINDOW_EPOCHS,
        () -> "an order was admitted in epoch " + orderEpoch + " before " + read);
  }

  private void checkNets(ReceivedStream reference, long lastCompleteEpoch) {
    Map<Account, BigDecimal> expectedChanges = computeChanges(reference);
    Map<EpochAsset, BigDecimal> sums = new LinkedHashMap<>();
    for (Net net : reference.getNets()) {
      sums.merge(new EpochAsset(net.epoch(), net.asset()), net.change(), BigDecimal::add);
      BigDecimal expected = expectedChanges.remove(Account.of(net));
      // Nets can precede their fills, so an unfinished record may lack the fills.
      if (index.isFinished()) {
        findings.checkThat(
            Promise.SETTLEMENT,
            expected != null && expected.compareTo(net.change()) == 0,
            () ->
                "the fills give "
                    + (expected == null ? "no further row" : expected)
                    + " for "
                    + net);
      }
    }
    expectedChanges.forEach(
        (account, change) ->
            findings.checkThat(
                Promise.SETTLEMENT,
                change.signum() == 0 || account.epoch() > lastCompleteEpoch,
                () -> "the change of " + change + " is missing for " + account));
    sums.forEach(
        (key, sum) ->
            findings.checkThat(
                Promise.SETTLEMENT,
                sum.signum() == 0 || key.epoch() > lastCompleteEpoch,
                () -> "the nets of " + key + " sum to " + sum));
  }

  private static Map<Account, BigDecimal> computeChanges(ReceivedStream stream) {
    ExpectedNets nets = new ExpectedNets();
    for (String symbol : stream.getSymbols()) {
      for (Report report : stream.getReports(symbol)) {
        if (report.kind() == ReportKind.FILL) {
          nets.addFill(
              new Account(report.epoch(), report.firm(), symbol),
              report.side(),
              report.quantity(),
              report.price());
        }
      }
    }
    for (BustReport bust : stream.getBusts()) {
      nets.addFill(
          new Account(bust.epoch(), bust.firm(), bust.instrument()),
          bust.side(),
          -bust.quantity(),
          bust.price());
    }
    return nets.copyChanges();
  }
}
