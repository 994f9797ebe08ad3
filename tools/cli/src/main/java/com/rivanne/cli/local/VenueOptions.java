package com.rivanne.cli.local;

import com.rivanne.cli.common.IgnoreColumnOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.console.InputException;
import com.rivanne.console.input.IgnoredColumns;
import com.rivanne.deployment.planning.VenuePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that describes a new cluster's venue. A null field is an option that was not given. */
public class VenueOptions {
  private static final int DEFAULT_SHARD_COUNT = 64;
  private static final int DEFAULT_FIRM_COUNT = 40_000;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Matching shards (default: " + DEFAULT_SHARD_COUNT + ").")
  @Nullable Integer shardCount;

  @Option(
      names = "--firms",
      paramLabel = "N",
      description = "Member firms (default: " + DEFAULT_FIRM_COUNT + ").")
  @Nullable Integer firmCount;

  @Option(
      names = "--instruments",
      paramLabel = "FILE",
      description = "CSV file with symbol and tick_size (default: RV0001 to RV2400, tick 0.01).")
  @Nullable Path instrumentFile;

  @Mixin IgnoreColumnOption ignoreOption = new IgnoreColumnOption();

  public IgnoredColumns getIgnoredColumns() {
    return ignoreOption.getColumns();
  }

  public VenuePlan createVenue() throws IOException {
    int shards = getShardCount();
    int firms = Objects.requireNonNullElse(firmCount, DEFAULT_FIRM_COUNT);
    InputException.checkRange("--firms", firms, 1, ClusterConfig.MAX_FIRM_COUNT);
    return new VenuePlan(
        shards,
        firms,
        instrumentFile == null
            ? InstrumentFile.createDefaultInstruments(shards)
            : InstrumentFile.readInstruments(instrumentFile, shards, getIgnoredColumns()));
  }

  int getShardCount() {
    int shards = Objects.requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT);
    InputException.checkRange("--shards", shards, 1, ClusterConfig.MAX_SHARD_COUNT);
    return shards;
  }
}
