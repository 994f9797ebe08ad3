package com.rivanne.archive;

import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.history.StoredEvents;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.read.ShardReader;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One shard's events in an archive. Reads block threads of {@code executor}. */
record ArchivedShard(
    int shard, ArchiveManifest.ShardExtent extent, StoredEvents events, Executor executor)
    implements ShardReader {
  static BlockLog openLog(Directory directory, int shard, List<String> fileNames) {
    return BlockLog.open(directory, "shard-" + shard, BlockLog.DEFAULT_MAX_FILE_BYTES, fileNames);
  }

  void verifyDigest() {
    var request =
        new DigestRequest(shard, extent.start().lastSequence(), extent.end().lastSequence());
    if (events.computeDigest(request) != extent.digest()) {
      throw new CorruptDataException(
          "shard-" + shard, "its events differ from those that the replica digested");
    }
  }

  @Override
  public int getShard() {
    return shard;
  }

  @Override
  public CompletableFuture<ShardHead> readHead() {
    return CompletableFuture.completedFuture(extent.end());
  }

  @Override
  public CompletableFuture<ShardHead> findEpochStart(long epoch) {
    ShardHead start = extent.start();
    if (epoch < start.openEpoch()) {
      return CompletableFuture.failedFuture(new ArchivedException(start.openEpoch() - 1));
    }
    return epoch == start.openEpoch() || start.lastSequence() == extent.end().lastSequence()
        ? CompletableFuture.completedFuture(start)
        : CompletableFuture.supplyAsync(() -> events.findEpochStart(epoch), executor);
  }

  @Override
  public CompletableFuture<FillsPage> readFills(
      long afterSequence, long throughSequence, FillSelection selection) {
    var request = new FillsRequest(shard, afterSequence, throughSequence, selection, 256 << 10);
    return CompletableFuture.supplyAsync(() -> readPage(request), executor);
  }

  private FillsPage readPage(FillsRequest request) {
    FillsPage page = events.readFills(request);
    if (page.throughSequence() == request.afterSequence()) {
      throw new CorruptDataException(
          "shard-" + shard, "its events end at sequence " + page.throughSequence());
    }
    return page;
  }
}
