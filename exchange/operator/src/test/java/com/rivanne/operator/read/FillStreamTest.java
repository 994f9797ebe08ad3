package com.rivanne.operator.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.clustertestkit.ScriptedCluster;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.protocol.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FillStreamTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final OperatorSession session =
      new OperatorSession(() -> cluster.config, cluster.clientLoop);
  private final List<String> fills = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  @BeforeEach
  void addFills() {
    LongStream.of(1, 1, 3, 3, 3, 7).forEach(epoch -> cluster.addFill(0, epoch, 1, 2, 100, 1));
    LongStream.of(2, 3, 9).forEach(epoch -> cluster.addFill(1, epoch, 1, (int) epoch, 100, 1));
  }

  @Test
  void shouldOrderFillsByEpochAndShard() {
    cluster.awaitResult(createStream(FillSelection.ANY, FillSelection.ANY).readAcknowledgedFills());

    assertThat(fills)
        .containsExactly("0:b1", "0:b2", "1:b1", "0:b3", "0:b4", "0:b5", "1:b2", "0:b6", "1:b3");
  }

  @Test
  void shouldReadPastPagesWithoutFillsOfTheFirm() {
    cluster.awaitResult(createStream(FillSelection.ANY, 9).readAcknowledgedFills());

    assertThat(fills).containsExactly("1:b3");
  }

  @Test
  void shouldFailOverPastALaggingReplicaWithoutGapOrRepeat() {
    cluster.getNode(1).getFills(0).clear();
    CompletableFuture<Void> read = createStream(0, FillSelection.ANY).readAcknowledgedFills();
    cluster.simulator.runUntil(() -> !fills.isEmpty(), ScriptedCluster.TIMEOUT);

    cluster.getNode(0).host.pauseProcess();
    cluster.awaitResult(read);

    assertThat(fills).containsExactly("0:b1", "0:b2", "0:b3", "0:b4", "0:b5", "0:b6");
  }

  @Test
  void shouldFailInsteadOfReadingStaleFillsWithoutALeader() {
    cluster.getNode(0).host.killProcess();
    CompletableFuture<Void> read = createStream(1, FillSelection.ANY).readAcknowledgedFills();

    assertThatThrownBy(() -> cluster.awaitResult(read))
        .hasCauseInstanceOf(OperatorException.class)
        .hasMessageContainingAll("cannot read shard 1", "matching-1: not the leader");
    assertThat(fills).isEmpty();
  }

  @Test
  void shouldFollowThroughAnOutageLongerThanTheTimeout() {
    FillStream stream = createStream(1, FillSelection.ANY);
    CompletableFuture<Void> following =
        stream.readAcknowledgedFills().thenCompose(_ -> stream.followFills(session.getEventLoop()));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.getNode(0).host.killProcess();
    cluster.simulator.runFor(ScriptedCluster.TIMEOUT.multipliedBy(2));

    cluster.shardLeaderId = 2;
    cluster.addFill(1, 12, 1, 2, 100, 1);
    cluster.simulator.runFor(ScriptedCluster.TIMEOUT);

    assertThat(fills).containsExactly("1:b1", "1:b2", "1:b3", "1:b4");
    assertThat(warnings).isNotEmpty();
    assertThat(following).isNotDone();
  }

  @Test
  void shouldFollowFromTheFirstEpochAfterAnOutageAtTheStart() {
    cluster.getNode(0).host.killProcess();
    FillStream stream = createStream(1, FillSelection.ANY);
    CompletableFuture<Void> following =
        stream.followRead(
            stream.readFills(new EpochRange(3, EpochRange.UNBOUNDED)), session.getEventLoop());

    cluster.simulator.runFor(ScriptedCluster.TIMEOUT.multipliedBy(2));
    cluster.shardLeaderId = 2;
    cluster.simulator.runFor(ScriptedCluster.TIMEOUT);

    assertThat(fills).containsExactly("1:b2", "1:b3");
    assertThat(warnings).isNotEmpty();
    assertThat(following).isNotDone();
  }

  private FillStream createStream(int instrumentId, int firm) {
    FillStream.Listener listener =
        new FillStream.Listener() {
          @Override
          public void onFill(Fill fill) {
            fills.add(fill.getInstrumentId() + ":" + fill.getClientOrderId(Side.BUY));
          }

          @Override
          public void onShardUnreadable(String description) {
            warnings.add(description);
          }
        };
    return new FillStream(
        new ClusterHistory(session, ScriptedCluster.TIMEOUT),
        new FillSelection(instrumentId, firm, true),
        session.getEventLoop(),
        listener);
  }
}
