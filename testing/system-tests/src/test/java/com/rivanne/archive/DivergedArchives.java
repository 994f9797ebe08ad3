package com.rivanne.archive;

import com.rivanne.archive.ArchiveManifest.ShardExtent;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.storage.local.LocalDirectory;
import java.nio.file.Path;

/** Produces the archive of a cluster that was restored from a backup taken during a day's close. */
public final class DivergedArchives {
  private DivergedArchives() {}

  /** Removes all events of the day in {@code dayPath}, which must have no fills. */
  public static void dropEvents(Path dayPath) {
    var directory = LocalDirectory.open(dayPath);
    var manifest = ArchiveManifest.readFile(directory);
    directory.listFiles().stream()
        .filter(name -> name.startsWith("shard-") || name.equals(ChecksumFile.NAME))
        .forEach(directory::deleteFile);
    new ArchiveManifest(
            manifest.clusterId(),
            manifest.previousDay(),
            manifest.day(),
            manifest.firmCount(),
            manifest.instruments(),
            manifest.shards().stream().map(DivergedArchives::createEmptyExtent).toList(),
            manifest.ledgerState(),
            manifest.closingPrices())
        .writeFile(directory);
    ChecksumFile.writeFile(directory);
  }

  private static ShardExtent createEmptyExtent(ShardExtent extent) {
    ShardHead start = extent.start();
    var end = new ShardHead(start.lastSequence(), start.fillCount(), extent.end().openEpoch());
    return new ShardExtent(start, end, /* digest= */ 0);
  }
}
