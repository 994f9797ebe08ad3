package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.console.input.TextFiles;
import java.io.IOException;

/** Copies added firms and instruments from the shards' logs into a cluster directory. */
public final class ListingFiles {
  private ListingFiles() {}

  public static void recordListing(ClusterDirectory directory, Listing listing) throws IOException {
    try (var _ = directory.lockFiles()) {
      Deployment stored = ClusterFileReader.readDeployment(directory);
      ClusterConfig recorded = stored.config();
      ClusterConfig extended = listing.extendConfig(recorded);
      if (extended.instruments().size() > recorded.instruments().size()) {
        DurableFiles.writeFile(
            directory.getInstrumentFile(),
            InstrumentFile.formatInstruments(extended.instruments()));
      }
      LayoutGuard.recordAdditions(directory, listing.instruments());
      if (extended.firmCount() > recorded.firmCount()) {
        String text =
            ClusterFileEdits.replaceValue(
                TextFiles.readText(directory.getConfigFile()),
                "firm_count",
                Integer.toString(extended.firmCount()));
        ClusterFileEdits.writeVerifiedText(
            directory, text, stored.withConfig(extended), "firm_count");
      }
    }
  }
}
