package com.rivanne.node.ledger;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.node.sealing.SealableShard;
import com.rivanne.node.sealing.Sealer;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;

/** A shard without an order book, whose log holds only seals and ready-made fills. */
final class FillingShard implements StateMachine, SealableShard {
  private final Replica replica;
  private final Sealer sealer;
  private final ShardEpochs epochs;
  private final BiConsumer<Fill, Long> fillObserver;
  private EventLoop loop;
  private Duration applyDuration = Duration.ZERO;
  private long delayedIndex;

  /** A fill whose fields follow from its unique {@code number}. Its instrument ID is its shard. */
  record Fill(int shard, int number) {
    static final int FIRM_COUNT = 13;
    static final long PRICE = 100;

    int getBuyFirm() {
      return 1 + number % FIRM_COUNT;
    }

    int getSellFirm() {
      return 1 + number % 7;
    }

    long getQuantity() {
      return number;
    }
  }

  FillingShard(
      Replica replica, Sealer sealer, ByteReader state, BiConsumer<Fill, Long> fillObserver) {
    this.replica = replica;
    this.sealer = sealer;
    this.epochs = state == null ? new ShardEpochs() : ShardEpochs.readFrom(state);
    this.fillObserver = fillObserver;
  }

  void setApplyDuration(EventLoop timerLoop, Duration duration) {
    loop = timerLoop;
    applyDuration = duration;
  }

  void proposeFill(int number, int paddingBytes) {
    if (replica.isMajoritySlow()) {
      return;
    }
    ByteWriter entry = new ByteWriter();
    entry.writeBoolean(false);
    entry.writeVarInt(number);
    entry.writeBytes(new byte[paddingBytes]);
    replica.proposeEntry(entry.toByteArray());
  }

  @Override
  public boolean proposeSeal(long throughEpoch, long settledEpoch, DaySchedule schedule) {
    ByteWriter entry = new ByteWriter();
    entry.writeBoolean(true);
    entry.writeVarLong(throughEpoch);
    entry.writeVarLong(settledEpoch);
    return replica.proposeEntry(entry.toByteArray()) != Replica.NOT_PROPOSED;
  }

  @Override
  public boolean applyEntry(long index, long term, ByteReader entry) {
    boolean isSeal = entry.readBoolean();
    if (!isSeal && applyDuration.isPositive() && index != delayedIndex) {
      delayedIndex = index;
      loop.schedule(applyDuration.toNanos(), replica::resumeApply);
      return false;
    }
    if (isSeal) {
      epochs.sealEpochs(entry.readVarLong(), entry.readVarLong());
      sealer.onShardChange(this);
    } else if (!epochs.isWindowFull()) {
      Fill fill = new Fill(replica.getGroupId(), entry.readVarInt());
      epochs.addFill(
          fill.shard(), fill.getBuyFirm(), fill.getSellFirm(), Fill.PRICE, fill.getQuantity());
      fillObserver.accept(fill, epochs.getOpenEpoch());
    }
    return true;
  }

  @Override
  public Replica getReplica() {
    return replica;
  }

  @Override
  public ShardEpochs getEpochs() {
    return epochs;
  }

  @Override
  public void onStart() {
    sealer.addShard(this);
  }

  @Override
  public void onLeadershipChange() {
    sealer.onShardChange(this);
  }

  @Override
  public int getClusterVersion() {
    return ClusterVersions.LATEST;
  }

  @Override
  public byte[] createVersionEntry(int version) {
    throw new UnsupportedOperationException("the cluster version is fixed");
  }

  @Override
  public long getStateDigest() {
    return getEpochs().getFillDigest();
  }

  @Override
  public CapturedSnapshot captureSnapshot() {
    ShardEpochs.Snapshot snapshot = epochs.captureSnapshot();
    return state -> {
      snapshot.writeTo(state);
      return new CapturedSnapshot.Files(List.of(), List.of());
    };
  }

  @Override
  public void onStop() {
    sealer.removeShard(this);
  }

  @Override
  public void closeFiles() {}
}
