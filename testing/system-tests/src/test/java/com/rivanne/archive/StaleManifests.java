package com.rivanne.archive;

import com.rivanne.storage.local.LocalDirectory;
import java.nio.file.Path;

/** Produces the archives that release 0.2.0 wrote when no shard gave it the listing. */
public final class StaleManifests {
  private StaleManifests() {}

  public static void dropLastInstrument(Path dayPath) {
    var directory = LocalDirectory.open(dayPath);
    var manifest = ArchiveManifest.readFile(directory);
    var instruments = manifest.instruments();
    manifest
        .withListing(manifest.firmCount(), instruments.subList(0, instruments.size() - 1))
        .writeFile(directory);
    ChecksumFile.updateLine(directory, ArchiveManifest.FILE_NAME);
  }
}
