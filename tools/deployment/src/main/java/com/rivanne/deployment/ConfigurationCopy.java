package com.rivanne.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Copies what a cluster directory holds besides its nodes' data. */
public final class ConfigurationCopy {
  private ConfigurationCopy() {}

  /**
   * Replaces the credentials of {@code target}, and then writes {@code deployment} as its
   * configuration.
   */
  public static void copyFiles(
      ClusterDirectory source, ClusterDirectory target, Deployment deployment) throws IOException {
    List<Path> files = listCredentialFiles(source);
    for (Path file : files) {
      DurableFiles.writePrivateFile(
          target.root().resolve(file), Files.readString(source.root().resolve(file)));
    }
    Set<Path> revokedFiles = new HashSet<>(listCredentialFiles(target));
    files.forEach(revokedFiles::remove);
    for (Path file : revokedFiles) {
      DurableFiles.deleteFile(target.root().resolve(file));
    }
    ClusterFileWriter.writeDeployment(target, deployment);
  }

  private static List<Path> listCredentialFiles(ClusterDirectory directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.getCredentialDirectory())) {
      return paths.filter(Files::isRegularFile).map(directory.root()::relativize).toList();
    }
  }
}
