package com.rivanne.fix.session;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.CheckpointCopy;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each write appends to the payload that it follows, so a lost or forked write shows as such. */
class ReplicatedCheckpointTest {
  private static final String NAME = "RIVANNE/A";
  private static final String LEGACY_PAYLOAD = "legacy;";
  private static final int SHARD_COUNT = 2;

  @Test
  void shouldKeepEveryAcknowledgedWriteUnderRandomFaults() {
    int writeCount = 0;
    for (int seed = 0; seed < 4000; seed++) {
      var cluster = new Cluster(seed, LEGACY_PAYLOAD);
      cluster.lossPercent = 10;
      for (int step = 0; step < 40; step++) {
        cluster.applyRandomStep();
      }
      cluster.closeWriters();
      cluster.lossPercent = 0;
      cluster.stoppedCopies.clear();
      cluster.runFor(2000);
      assertThat(cluster.takeOver().writeCount).as("seed %d", seed).isPositive();
      writeCount += cluster.writers.stream().mapToInt(writer -> writer.writeCount).sum();
    }
    assertThat(writeCount).isGreaterThan(20_000);
  }

  @ParameterizedTest
  @EnumSource(CheckpointCopy.class)
  void shouldTakeOverWithoutAnyOneCopy(CheckpointCopy stoppedCopy) {
    var cluster = new Cluster(1, LEGACY_PAYLOAD);
    Writer first = cluster.takeOver();
    cluster.stoppedCopies.add(stoppedCopy);

    Writer second = cluster.takeOver();
    first.writePayload();
    cluster.runFor(3000);

    assertThat(second.writeCount).isOne();
    assertThat(first.conflicted).isTrue();
  }

  @Test
  void shouldNotLetReplacedWriterVoteWithRecoveredLedger() {
    var cluster = new Cluster(1, LEGACY_PAYLOAD);
    Writer first = cluster.takeOver();
    cluster.stoppedCopies.add(CheckpointCopy.HOME);
    assertThat(cluster.takeOver().writeCount).isOne();
    cluster.stoppedCopies.clear();
    cluster.stoppedCopies.add(CheckpointCopy.SECOND_SHARD);
    cluster.recoverLedger();

    first.reconnect();
    first.writePayload();
    cluster.runFor(3000);

    assertThat(first.writeCount).isOne();
    assertThat(cluster.getStored(CheckpointCopy.LEDGER).value()).isEmpty();
  }

  @Test
  void shouldWaitForHomeCopyOfEarlierRelease() {
    var cluster = new Cluster(1, "x".repeat(SwapCheckpoint.MAX_VALUE_BYTES - Long.BYTES));
    cluster.stoppedCopies.add(CheckpointCopy.HOME);
    Writer writer = cluster.startWriter();
    writer.takesOver = false;
    cluster.runFor(3000);
    assertThat(writer.payload).isNull();

    cluster.stoppedCopies.clear();
    cluster.runFor(3000);
    assertThat(writer.payload).isEqualTo(cluster.acknowledgedPayload);
    cluster.acknowledgedPayload = "";
    writer.payload = "";
    writer.writePayload();
    cluster.runFor(3000);

    assertThat(writer.writeCount).isOne();
  }

  @Test
  void shouldWriteToLedgerOnlyOnceWhileBothShardsAnswer() {
    var cluster = new Cluster(1, LEGACY_PAYLOAD);
    cluster.maxDelayMs = 20;
    for (int index = 0; index < 3; index++) {
      cluster.takeOver().writePayload();
      cluster.runFor(1000);
    }

    assertThat(cluster.getStored(CheckpointCopy.LEDGER).version()).isOne();
  }

  private static final class Cluster {
    private final Simulator simulator;
    private final RandomGenerator random;
    private final Map<CheckpointCopy, Checkpoint> storedCopies =
        new EnumMap<>(CheckpointCopy.class);
    private final Set<CheckpointCopy> stoppedCopies = EnumSet.noneOf(CheckpointCopy.class);
    private final List<Writer> writers = new ArrayList<>();
    private String acknowledgedPayload;
    private long recoveryRound;
    private int lossPercent;
    private int maxDelayMs = 200;

    Cluster(long seed, String legacyPayload) {
      simulator = new Simulator(seed);
      random = simulator.createRandom();
      acknowledgedPayload = legacyPayload;
      byte[] value = ("12345678" + legacyPayload).getBytes(US_ASCII);
      storedCopies.put(CheckpointCopy.HOME, new Checkpoint(NAME, 7, false, value));
    }

    void applyRandomStep() {
      int choice = random.nextInt(20);
      if (choice < 5 || writers.isEmpty()) {
        startWriter();
      } else if (choice < 9) {
        stoppedCopies.clear();
        stoppedCopies.add(CheckpointCopy.values()[random.nextInt(3)]);
      } else if (choice < 11) {
        stoppedCopies.clear();
      } else if (choice < 13) {
        writers.getLast().closed = true;
      } else if (choice == 13) {
        recoverLedger();
        // The others are on gateways that have yet to learn of the recovery.
        writers.stream().filter(_ -> random.nextBoolean()).forEach(Writer::reconnect);
      } else {
        writers.forEach(Writer::writePayload);
      }
      runFor(random.nextInt(random.nextBoolean() ? 100 : 2000));
    }

    void recoverLedger() {
      String name = CheckpointCopy.LEDGER.formatName(NAME);
      storedCopies.put(
          CheckpointCopy.LEDGER, new Checkpoint(name, ++recoveryRound << 32, false, new byte[0]));
    }

    Writer startWriter() {
      writers.add(new Writer(this));
      return writers.getLast();
    }

    /** Tries again after a conflict, as a Logon does. */
    Writer takeOver() {
      Writer writer = startWriter();
      runFor(4000);
      return writer.conflicted ? takeOver() : writer;
    }

    void closeWriters() {
      writers.forEach(writer -> writer.closed = true);
    }

    void runFor(int durationMs) {
      simulator.runFor(Duration.ofMillis(durationMs));
    }

    Checkpoint getStored(CheckpointCopy copy) {
      return storedCopies.getOrDefault(
          copy, new Checkpoint(copy.formatName(NAME), 0, false, new byte[0]));
    }

    void sendSwap(Writer writer, SwapCheckpoint swap) {
      CheckpointCopy copy = CheckpointCopy.forName(swap.name());
      deliverMessage(
          copy,
          () -> {
            long version = getStored(copy).version();
            if (version == swap.expectedVersion()) {
              storedCopies.put(copy, new Checkpoint(swap.name(), version + 1, false, swap.value()));
            }
            Checkpoint answer = getStored(copy);
            deliverMessage(
                copy, () -> writer.runIfOpen(() -> writer.checkpoint.onCheckpoint(answer)));
          });
    }

    private void deliverMessage(CheckpointCopy copy, Runnable delivery) {
      if (!stoppedCopies.contains(copy) && random.nextInt(100) >= lossPercent) {
        simulator.schedule(Duration.ofMillis(random.nextInt(maxDelayMs)), delivery);
      }
    }
  }

  private static final class Writer implements ReplicatedCheckpoint.Listener {
    private final Cluster cluster;
    private final ReplicatedCheckpoint checkpoint;
    private final String payloadAtStart;
    private final int writerNumber;
    private final EventLoop.Timer timer;
    private String payload;
    private boolean takesOver = true;
    private int writeCount;
    private boolean conflicted;
    private boolean closed;

    Writer(Cluster cluster) {
      this.cluster = cluster;
      payloadAtStart = cluster.acknowledgedPayload;
      writerNumber = cluster.writers.size();
      var host = cluster.simulator.startClient(1);
      host.setWallClockError(Duration.ofSeconds(cluster.random.nextInt(-30, 30)));
      EventLoop loop = host.getEventLoop(0);
      checkpoint = new ReplicatedCheckpoint(loop, NAME, swap -> cluster.sendSwap(this, swap), this);
      timer =
          loop.scheduleRepeating(
              TimeUnit.MILLISECONDS.toNanos(100), () -> runIfOpen(checkpoint::onTick));
      checkpoint.readPayload(SHARD_COUNT);
    }

    void runIfOpen(Runnable action) {
      if (closed) {
        timer.cancel();
      } else {
        action.run();
      }
    }

    void reconnect() {
      runIfOpen(checkpoint::rereadLedger);
    }

    void writePayload() {
      if (!closed && payload != null && checkpoint.isIdle()) {
        payload += writerNumber + ";";
        checkpoint.writePayload(payload.getBytes(US_ASCII));
      }
    }

    @Override
    public void onRead(byte[] value) {
      payload = new String(value, US_ASCII);
      assertThat(payload).as("seed %d", cluster.simulator.getSeed()).startsWith(payloadAtStart);
      if (takesOver) {
        writePayload();
      }
    }

    @Override
    public void onWrite() {
      writeCount++;
      // An acknowledgement may arrive after that of a later connection's write.
      if (!cluster.acknowledgedPayload.startsWith(payload)) {
        assertThat(payload)
            .as("seed %d", cluster.simulator.getSeed())
            .startsWith(cluster.acknowledgedPayload);
        cluster.acknowledgedPayload = payload;
      }
    }

    @Override
    public void onConflict() {
      conflicted = true;
      closed = true;
    }

    @Override
    public void onLimit() {
      throw new AssertionError("no copy has a limit");
    }

    @Override
    public void onMalformedValue(MalformedDataException cause) {
      throw cause;
    }
  }
}
