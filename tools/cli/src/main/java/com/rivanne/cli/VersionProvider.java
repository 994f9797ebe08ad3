package com.rivanne.cli;

import com.rivanne.codec.ClusterVersions;
import java.util.ResourceBundle;
import picocli.CommandLine.IVersionProvider;

/** The output of {@code rivanne --version}. Maven writes the release into the resource. */
final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {
      "Rivanne " + ResourceBundle.getBundle("rivanne-release").getString("release"),
      "Cluster versions: %d to %d".formatted(ClusterVersions.V1, ClusterVersions.LATEST)
    };
  }
}
