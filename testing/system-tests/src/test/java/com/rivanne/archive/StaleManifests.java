package com.rivanne.archive;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.storage.local.LocalDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** Produces the archives that release 0.2.0 wrote when no shard gave it the listing. */
public final class StaleManifests {
  private StaleManifests() {}

  public static void dropLastInstrument(Path dayPath) {
    editInstruments(dayPath, instruments -> instruments.subList(0, instruments.size() - 1));
  }

  public static void editInstruments(Path dayPath, UnaryOperator<List<InstrumentConfig>> edit) {
    var directory = LocalDirectory.open(dayPath);
    var manifest = ArchiveManifest.readFile(directory);
    manifest
        .withListing(manifest.firmCount(), edit.apply(manifest.instruments()))
        .writeFile(directory);
    ChecksumFile.updateLine(directory, ArchiveManifest.FILE_NAME);
  }
}
