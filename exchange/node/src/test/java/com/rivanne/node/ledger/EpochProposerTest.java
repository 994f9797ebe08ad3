package com.rivanne.node.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.replication.Replica;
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
import org.junit.jupiter.api.Test;

class EpochProposerTest {
  private static final int HANDOVER_BACKLOG_BYTES = 4 << 20;

  private final List<byte[]> entries = new ArrayList<>();

  @Test
  void shouldProposeLargeEpochWithoutTheBacklogThatCausesHandover() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = simulator.startClient(1).getEventLoop(0);
    var context =
        new LedgerContext(
            loop,
            Runnable::run,
            _ -> {},
            null,
            null,
            LedgerConfig.DEFAULT,
            List.of(),
            new UUID(0, 1),
            null);
    EpochProposer proposer = new EpochProposer(createLeader(), 0);

    EpochBuild build = new EpochBuild(context, 1, proposer::proposeEntries);
    build.startWorkers(Collections.nCopies(300, new byte[16 << 10])::forEach);
    proposer.closeThrough(1, List.of(), build);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(countProposedBytes()).isBetween(1, HANDOVER_BACKLOG_BYTES);

    proposer.releaseProposals(entries.size());
    proposer.proposeEntries();
    assertThat(countProposedBytes()).isGreaterThan(HANDOVER_BACKLOG_BYTES);
    assertThat(LedgerEntry.readFrom(new ByteReader(entries.getLast())))
        .isInstanceOf(LedgerEntry.Close.class);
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
}
