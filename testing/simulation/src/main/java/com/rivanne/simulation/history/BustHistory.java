package com.rivanne.simulation.history;

import com.rivanne.cluster.control.BustOutcome;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.history.Bust;
import com.rivanne.verification.event.BustAnswer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What the operator who busts fills was told. An instrument's name is its ID. */
public final class BustHistory {
  private final List<BustAnswer> answers = new ArrayList<>();
  private final Set<Bust> confirmedBusts = new LinkedHashSet<>();
  private TradingCalendar calendar = TradingCalendar.INITIAL;

  public void addOutcome(BustTrade command, BustOutcome outcome) {
    answers.add(
        new BustAnswer(
            Integer.toString(command.instrumentId()),
            command.sequence(),
            BustAnswer.Result.valueOf(outcome.status().name()),
            outcome.getEpoch()));
    if (outcome.bust() != null) {
      confirmedBusts.add(outcome.bust());
    }
  }

  public List<BustAnswer> getAnswers() {
    return answers;
  }

  public Set<Bust> getConfirmedBusts() {
    return confirmedBusts;
  }

  /** Returns the calendar after the last answer. */
  public TradingCalendar getCalendar() {
    return calendar;
  }

  public void setCalendar(TradingCalendar value) {
    calendar = value;
  }
}
