package com.rivanne.node.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.EpochAccumulator.Partition;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.EventLoop;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class EpochProposerTest {
  private static final int HANDOVER_BACKLOG_BYTES = 4 << 20;

  private final List<byte[]> entries = new ArrayList<>();

  @Test
  void shouldProposeLargeEpochWithoutTheBacklogThatCausesHandover() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = simulator.startClient(1).getEventLoop(0);
    LedgerContext context = createContext(loop, List.of());
    EpochProposer proposer = new EpochProposer(createLeader(), 0);

    EpochBuild build = new EpochBuild(context, 1, proposer::proposeEntries);
    build.startWorkers(() -> List.of(() -> Collections.nCopies(300, new byte[16 << 10])));
    proposer.closeThrough(1, List.of(), build);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(countProposedBytes()).isBetween(1, HANDOVER_BACKLOG_BYTES);

    proposer.releaseProposals(entries.size());
    proposer.proposeEntries();
    assertThat(countProposedBytes()).isGreaterThan(HANDOVER_BACKLOG_BYTES);
    assertThat(LedgerEntry.readFrom(new ByteReader(entries.getLast())))
        .isInstanceOf(LedgerEntry.Close.class);
  }

  @Test
  void shouldProposePartitionsInOrderIfLaterOneIsPackedFirst() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = simulator.startClient(1).getEventLoop(0);
    List<Runnable> buildTasks = new ArrayList<>();
    LedgerContext context = createContext(loop, List.of(buildTasks::add));
    EpochProposer proposer = new EpochProposer(createLeader(), 0);
    EpochBuild build = new EpochBuild(context, 1, proposer::proposeEntries);
    Partition slowPartition =
        () -> {
          buildTasks.getFirst().run();
          return List.of(new byte[] {1});
        };

    proposer.closeThrough(1, List.of(), build);
    build.startWorkers(() -> List.of(slowPartition, () -> List.of(new byte[] {2})));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(entries)
        .containsExactly(
            new LedgerEntry.Chunk(1, new byte[] {1}).toPayload(),
            new LedgerEntry.Chunk(1, new byte[] {2}).toPayload(),
            new LedgerEntry.Close(0, 1, 2, List.of()).toPayload());
    assertThat(build.findCheck()).isNotNull();
  }

  private int countProposedBytes() {
    return entries.stream().mapToInt(entry -> entry.length).sum();
  }

  private Replica createLeader() {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getTerm")) {
                return 1L;
              }
              entries.add((byte[]) arguments[0]);
              return (long) entries.size();
            });
  }

  private static LedgerContext createContext(EventLoop loop, List<Executor> builders) {
    return new LedgerContext(
        loop,
        Runnable::run,
        builders,
        null,
        null,
        LedgerConfig.DEFAULT,
        List.of(),
        new UUID(0, 1),
        null);
  }
}
