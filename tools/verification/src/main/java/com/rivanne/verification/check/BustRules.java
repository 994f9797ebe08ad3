package com.rivanne.verification.check;

import com.rivanne.client.BustReport;
import com.rivanne.client.Report;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.BustAnswer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Compares the busts that a complete stream received with its fills and with the operator's
 * answers, for the checkers of the simulation and of records. Used once.
 */
public final class BustRules {
  private final RuleListener listener;
  private final NavigableSet<Long> closeEpochs;
  private final long archivedEpoch;
  private final Map<Leg, Report> fillsByLeg = new HashMap<>();
  private final Map<Leg, BustReport> bustsByLeg = new LinkedHashMap<>();

  /** Takes the result of each check. */
  @FunctionalInterface
  public interface RuleListener {
    void onCheck(boolean holds, String rule, Object evidence);
  }

  private record Leg(String instrument, long sequence, Side side) {
    Leg getOpposite() {
      return new Leg(instrument, sequence, side.getOpposite());
    }
  }

  /** A shard forgets the busts through {@code archivedEpoch}, and then refuses their repeats. */
  public BustRules(Collection<Long> closeEpochs, long archivedEpoch, RuleListener listener) {
    this.closeEpochs = new TreeSet<>(closeEpochs);
    this.archivedEpoch = archivedEpoch;
    this.listener = listener;
  }

  /**
   * Applies every rule.
   *
   * @param fills both sides of every fill
   * @param answers those of all commands, each of which named a fill that had been reported or one
   *     that never exists
   */
  public void checkBusts(List<Report> fills, List<BustReport> busts, List<BustAnswer> answers) {
    fills.forEach(
        fill -> fillsByLeg.put(new Leg(fill.instrument(), fill.fillSequence(), fill.side()), fill));
    for (BustReport bust : busts) {
      Leg leg = new Leg(bust.instrument(), bust.fillSequence(), bust.side());
      listener.onCheck(bustsByLeg.put(leg, bust) == null, "a fill is busted at most once", bust);
    }
    bustsByLeg.forEach(this::checkReport);
    answers.forEach(this::checkAnswer);
    Map<Leg, List<BustAnswer>> answersByLeg =
        answers.stream().collect(Collectors.groupingBy(BustRules::getBuyLeg));
    bustsByLeg.forEach(
        (leg, bust) -> {
          if (leg.side() == Side.BUY) {
            checkCause(bust, answersByLeg.getOrDefault(leg, List.of()));
          }
        });
  }

  private void checkReport(Leg leg, BustReport bust) {
    Report fill = fillsByLeg.get(leg);
    listener.onCheck(
        fill != null
            && fill.firm() == bust.firm()
            && fill.orderId() == bust.orderId()
            && fill.clientOrderId().equals(bust.clientOrderId())
            && fill.price().compareTo(bust.price()) == 0
            && fill.quantity() == bust.quantity(),
        "a bust has the terms of its fill",
        bust);
    listener.onCheck(
        fill == null
            || (bust.epoch() > fill.epoch()
                && closeEpochs.subSet(fill.epoch(), bust.epoch()).isEmpty()),
        "a bust is in a later epoch of its fill's day",
        bust);
    BustReport opposite = bustsByLeg.get(leg.getOpposite());
    listener.onCheck(
        opposite != null && opposite.epoch() == bust.epoch(),
        "both firms get a bust, in one epoch",
        bust);
  }

  private void checkAnswer(BustAnswer answer) {
    Report fill = fillsByLeg.get(getBuyLeg(answer));
    BustReport bust = bustsByLeg.get(getBuyLeg(answer));
    listener.onCheck(
        switch (answer.result()) {
          case BUSTED, ALREADY_BUSTED -> bust != null && bust.epoch() == answer.epoch();
          case UNKNOWN_FILL -> fill == null;
          case DAY_CLOSED ->
              fill != null
                  && closeEpochs.ceiling(fill.epoch()) != null
                  && (bust == null || bust.epoch() <= archivedEpoch);
        },
        "the answer to a bust agrees with the reports",
        answer);
  }

  private void checkCause(BustReport bust, List<BustAnswer> answers) {
    long causeCount =
        answers.stream().filter(answer -> answer.result() == BustAnswer.Result.BUSTED).count();
    boolean mayHaveLostCause =
        answers.stream().anyMatch(answer -> answer.result() == BustAnswer.Result.DAY_CLOSED);
    listener.onCheck(
        causeCount == 1 || (causeCount == 0 && mayHaveLostCause),
        "exactly one command causes a bust",
        bust);
  }

  private static Leg getBuyLeg(BustAnswer answer) {
    return new Leg(answer.instrument(), answer.sequence(), Side.BUY);
  }
}
