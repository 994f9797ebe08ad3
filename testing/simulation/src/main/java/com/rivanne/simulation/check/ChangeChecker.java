package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks tick changes, splits and delistings against the reports. Each method takes the applied
 * changes in the order in which their instruments got them.
 */
public final class ChangeChecker {
  private ChangeChecker() {}

  /** {@code instruments} have their first tick sizes. */
  public static void checkChanges(
      List<ChangeRecord> changes,
      List<InstrumentConfig> instruments,
      List<Report> reports,
      TradingCalendar calendar) {
    Map<Integer, ChangeRecord> latestByInstrument = new TreeMap<>();
    for (ChangeRecord change : changes) {
      ChangeRecord previous = latestByInstrument.put(change.instrumentId(), change);
      if (previous != null) {
        checkRule(
            previous.epoch() <= change.epoch(),
            "each change completes before the next",
            previous,
            change);
      }
    }
    for (Report report : reports) {
      List<ChangeRecord> ownChanges = selectChanges(changes, report.instrumentId());
      ownChanges.forEach(change -> checkTiming(change, report, calendar));
      // The reports of a change's own epoch can precede or follow it.
      InstrumentConfig instrument = instruments.get(report.instrumentId());
      checkRule(
          report.price() % findTickSize(ownChanges, instrument, report.epoch()) == 0
              || ownChanges.stream().anyMatch(change -> change.epoch() == report.epoch()),
          "every price keeps to the tick in force",
          report,
          ownChanges);
    }
  }

  /** Returns whether a client that has {@code announced} knows every instrument's latest tick. */
  public static boolean hasLatestTickSizes(
      List<ChangeRecord> changes, List<InstrumentConfig> instruments, ReferenceData announced) {
    return announced.getInstruments().stream()
        .allMatch(
            known ->
                known.tickSize()
                    == findTickSize(
                        selectChanges(changes, known.id()),
                        instruments.get(known.id()),
                        Long.MAX_VALUE));
  }

  /** Returns what the splits must add to the nets, given the positions that {@code nets} leave. */
  public static List<Net> computeTransfers(List<ChangeRecord> changes, List<Net> nets) {
    List<Net> transfers = new ArrayList<>();
    for (ChangeRecord record : changes) {
      if (record.change().terms() instanceof Split split) {
        int asset = record.instrumentId();
        Map<Integer, Long> positions = new TreeMap<>();
        nets.stream()
            .filter(net -> net.asset() == asset && net.epoch() < record.epoch())
            .forEach(net -> positions.merge(net.firm(), net.change(), Long::sum));
        positions.forEach(
            (firm, position) -> {
              long change = position * split.newShares() / split.oldShares() - position;
              if (change != 0 && firm != split.venueAccount()) {
                transfers.add(new Net(record.epoch(), firm, asset, change));
                transfers.add(new Net(record.epoch(), split.venueAccount(), asset, -change));
              }
            });
      }
    }
    return transfers;
  }

  private static void checkTiming(ChangeRecord change, Report report, TradingCalendar calendar) {
    int day = change.change().day();
    long closeEpoch = day == 1 ? 0 : calendar.getClosedDay(day - 1).closeEpoch();
    checkRule(
        change.epoch() >= closeEpoch
            && (report.kind() != ReportKind.FILL
                || report.epoch() <= closeEpoch
                || report.epoch() >= change.epoch()),
        "a change follows the close before its day, and precedes that day's first trade",
        change,
        report);
    checkRule(
        !change.isAppliedDelisting() || report.epoch() <= change.epoch(),
        "a delisted instrument has no further report",
        change,
        report);
  }

  private static long findTickSize(
      List<ChangeRecord> ownChanges, InstrumentConfig instrument, long epoch) {
    long tickSize = instrument.tickSize();
    for (ChangeRecord record : ownChanges) {
      if (record.epoch() < epoch && record.change().terms() instanceof TickChange(long newSize)) {
        tickSize = newSize;
      }
    }
    return tickSize;
  }

  static List<ChangeRecord> selectChanges(List<ChangeRecord> changes, int instrumentId) {
    return changes.stream().filter(change -> change.instrumentId() == instrumentId).toList();
  }
}
