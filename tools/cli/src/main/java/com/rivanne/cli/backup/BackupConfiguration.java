package com.rivanne.cli.backup;

import com.rivanne.archive.backup.Backup;
import com.rivanne.codec.Sha256;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ConfigurationCopy;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.configuration.security.InitialCredentials;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * The configuration and the credentials in the backup directory {@code root}.
 *
 * <p>A backup writes them to {@code cluster-ID}, lists their digests in its manifest, and renames
 * the directory to {@code cluster} once that is committed. The files of the committed manifest are
 * therefore complete at every moment.
 */
record BackupConfiguration(Path root) {
  private static final String DIRECTORY_NAME = "cluster";

  /**
   * Throws unless {@code directory} has a valid configuration, and the keys that its nodes need.
   */
  static void validateFiles(ClusterDirectory directory) throws IOException {
    CertificateFiles certificates = new CertificateFiles(directory);
    certificates.verifyCredential(ClusterDirectory.AUTHORITY_NAME);
    certificates.verifyCredential(NodeCredential.OPERATOR_NAME);
    for (String name : ClusterFileReader.readDeployment(directory).getNodeNames()) {
      // The authority issues a missing certificate again.
      if (certificates.hasCertificate(name)) {
        certificates.verifyCredential(name);
      }
    }
    var _ = InitialCredentials.readCredentials(directory);
  }

  /** Durably copies and validates the files of {@code source}, and returns their digests. */
  Map<String, String> stageFiles(ClusterDirectory source, long backupId) {
    try {
      Map<String, byte[]> contents;
      try (var _ = source.lockFiles()) {
        contents = ConfigurationCopy.readFiles(source);
      }
      var staging = new ClusterDirectory(getStagingPath(backupId));
      Map<String, String> digests = new TreeMap<>();
      for (var content : contents.entrySet()) {
        DurableFiles.writePrivateFile(staging.root().resolve(content.getKey()), content.getValue());
        digests.put(content.getKey(), computeDigest(content.getValue()));
      }
      var _ = readVerifiedFiles(staging, digests);
      validateFiles(staging);
      return digests;
    } catch (IOException exception) {
      throw new StorageException("cannot copy the configuration to " + root, exception);
    }
  }

  /**
   * Replaces the files of earlier and interrupted backups with those of the committed {@code
   * backup}.
   */
  void promoteFiles(Backup backup) throws IOException {
    Path staging = getStagingPath(backup.backupId());
    try (Stream<Path> entries = Files.list(root)) {
      for (Path entry : entries.toList()) {
        if (!entry.equals(staging)
            && entry.getFileName().toString().matches(DIRECTORY_NAME + "(-\\p{XDigit}{16})?")) {
          PathUtils.deleteDirectory(entry);
        }
      }
    }
    DurableFiles.moveFile(staging, root.resolve(DIRECTORY_NAME));
  }

  ClusterDirectory getDirectory(Backup backup) {
    Path staging = getStagingPath(backup.backupId());
    return new ClusterDirectory(
        FileStatus.exists(staging) ? staging : root.resolve(DIRECTORY_NAME));
  }

  /** Returns the files that {@code digests} lists, or throws {@link CorruptDataException}. */
  static Map<String, byte[]> readVerifiedFiles(
      ClusterDirectory directory, Map<String, String> digests) throws IOException {
    Map<String, byte[]> contents = ConfigurationCopy.readFiles(directory);
    contents.keySet().retainAll(digests.keySet());
    digests.forEach(
        (path, digest) -> {
          byte[] content = contents.get(path);
          if (content == null || !computeDigest(content).equals(digest)) {
            throw new CorruptDataException(
                directory.root().resolve(path).toString(),
                content == null ? "it is missing" : "checksum mismatch");
          }
        });
    return contents;
  }

  private Path getStagingPath(long backupId) {
    return root.resolve(DIRECTORY_NAME + "-" + HexFormat.of().toHexDigits(backupId));
  }

  private static String computeDigest(byte[] content) {
    return HexFormat.of().formatHex(Sha256.createDigest().digest(content));
  }
}
