package com.rivanne.node.ledger;

import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.recovery.RecoveryTarget;
import com.rivanne.settlement.LedgerEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates the entries that repeat what the survivor of a forced recovery has missed: epochs without
 * fills, and the day commands between them. The ledger ignores a command that it already has.
 */
final class MissedEpochs {
  private final List<LedgerEntry> entries = new ArrayList<>();
  private long settledEpoch;

  private MissedEpochs(long settledEpoch) {
    this.settledEpoch = settledEpoch;
  }

  /** {@code archivedDay} is a lower bound on the last day that the survivor has archived. */
  static List<LedgerEntry> createEntries(RecoveryTarget target, int archivedDay) {
    var epochs = new MissedEpochs(target.survivorEpoch());
    if (target.survivorEpoch() < target.settledEpoch()) {
      epochs.addMissedEntries(target, archivedDay);
    }
    return epochs.entries;
  }

  private void addMissedEntries(RecoveryTarget target, int archivedDay) {
    DaySchedule schedule = target.calendar().schedule();
    target.earlierCloses().forEach(this::repeatClose);
    repeatClose(schedule);
    for (int day = archivedDay + 1; day <= schedule.archivedDay(); day++) {
      // The day must be closed before this command, and the last epoch publishes it.
      settleThrough(target.settledEpoch() - 1);
      addCommand(DayCommand.Type.ARCHIVE, day);
    }
    settleThrough(target.settledEpoch());
  }

  private void repeatClose(DaySchedule close) {
    if (close.getSchedulingEpoch() >= settledEpoch) {
      settleThrough(close.getSchedulingEpoch());
      addCommand(DayCommand.Type.CLOSE, close.closingDay());
    }
  }

  private void settleThrough(long epoch) {
    if (epoch > settledEpoch) {
      entries.add(new LedgerEntry.Close(settledEpoch, epoch, 0, List.of()));
      settledEpoch = epoch;
    }
  }

  private void addCommand(DayCommand.Type type, int day) {
    entries.add(new LedgerEntry.ChangeDay(new DayCommand(type, day, ClosedDay.UNKNOWN_TIME_MS)));
  }
}
