package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.BustOutcome;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.ControlClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Busts as a FIX engine sees them. */
class FixBustTest extends FixScenario {
  private static final String BUY = "35=D|55=SIM0|54=1|40=2|44=20|";

  @Test
  void shouldCancelTheTradeForBothFirmsAndLeaveTheOrders() {
    assertAnswers(buyer, BUY + "11=b|38=10", "150=0");
    submitSell("s", "20", 4);
    String buyerExecId = getField(buyer.received.getLast(), 17);
    String sellerExecId = getField(seller.received.getLast(), 17);

    long epoch = bustFill(1);
    bustFill(1);
    runFor(3);

    String terms = "|150=H|31=20|32=4|527=1|14=4|6=20|625=" + epoch;
    assertMessages(buyer.received, "150=0", "150=F", "11=b|39=1|151=6|19=" + buyerExecId + terms);
    assertMessages(seller.received, "150=0", "150=F", "11=s|39=2|151=0|19=" + sellerExecId + terms);
    assertThat(buyer.received).map(message -> getField(message, 17)).doesNotHaveDuplicates();
    expectMessages(buyer, () -> submitSell("t", "20", 6), "150=F|39=2|14=10");
  }

  /** A new connection has no cached totals, and the order changes before it reads the bust. */
  @Test
  void shouldGiveAResumedSessionTheOrdersStateAtTheBust() {
    assertAnswers(buyer, BUY + "11=b|38=10", "150=0");
    submitSell("s1", "20", 4);
    submitSell("s2", "20", 1);
    runFor(10);
    disconnectBuyer();

    bustFill(1);
    submitSell("s3", "20", 5);
    bustFill(2);
    cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);
    waitUntil(() -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp));
    buyer.setConnecting(true);
    runFor(10);

    assertMessages(
        buyer.received.stream()
            .filter(
                message ->
                    Long.parseLong(getField(message, 17))
                        > Long.parseLong(getField(buyer.received.get(2), 17)))
            .toList(),
        "150=H|527=1|32=4|39=1|14=5|151=5",
        "150=F|527=3|39=2|14=10",
        "150=H|527=2|32=1|39=2|14=10|151=0");
  }

  @Test
  void shouldGiveANewSessionTheStateOfAnOrderThatHasEnded() {
    assertAnswers(buyer, BUY + "11=b|38=10", "150=0");
    submitSell("s", "20", 4);
    assertAnswers(buyer, "35=F|55=SIM0|54=1|11=c|41=b", "150=4");
    SimulatedInitiator watcher = logOn("WATCHER", "RIVANNE-DROPCOPY", Map.of(7001, "1"));

    expectMessages(watcher, () -> bustFill(1), "150=H|11=b|39=4|14=4|151=0|6=20");
  }

  private long bustFill(long sequence) {
    var session =
        new OperatorSession(cluster.getConfig(), cluster.startClientHost().getEventLoop(0));
    CompletableFuture<BustOutcome> outcome =
        new ControlClient(
                session,
                cluster.getConfig().instruments().getFirst().shard(),
                Duration.ofSeconds(10))
            .bustTrade(new BustTrade(0, sequence, "test", run.getTimeNs()));
    waitUntil(outcome::isDone);
    return outcome.join().getEpoch();
  }
}
