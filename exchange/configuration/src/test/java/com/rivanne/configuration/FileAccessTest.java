package com.rivanne.configuration;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rivanne.storage.local.FileCreation;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write does to owners, modes and links. Only root can run the tests of owners. */
class FileAccessTest {
  private static final Map<String, Object> OTHER_OWNER = Map.of("uid", 1234, "gid", 5678);

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"rw-r-----", "r--------", "rw-rw-rw-"})
  void shouldKeepTheModeOfARewrittenFile(String mode) throws IOException {
    Path file = Files.writeString(root.resolve("node.key"), "a longer earlier text");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));

    DurableFiles.writePrivateFile(file, "new");

    assertThat(file).hasContent("new");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file))).isEqualTo(mode);
  }

  @Test
  void shouldKeepTheOwnerOfARewrittenFile() throws IOException {
    Path file = setOtherOwner(Files.writeString(root.resolve("node.key"), "old"));

    DurableFiles.writePrivateFile(file, "new");

    assertThat(readOwner(file)).isEqualTo(OTHER_OWNER);
  }

  @Test
  void shouldGiveWhatRootCreatesToTheOwnerOfTheClusterDirectory() throws IOException {
    var cluster = new ClusterDirectory(setOtherOwner(root));

    cluster.lockFiles().close();
    DurableFiles.writePrivateFile(cluster.getClientCredentialFile("firm"), "new");
    PidFile.acquireOwnership(cluster, "node").close();
    LocalDirectory.open(cluster.getDataDirectory("node")).createFile("identity").close();

    try (Stream<Path> paths = Files.walk(root)) {
      assertThat(paths)
          .hasSize(9)
          .allSatisfy(path -> assertThat(readOwner(path)).as("%s", path).isEqualTo(OTHER_OWNER));
    }
  }

  @Test
  void shouldNotGiveANewClusterDirectoryToTheOwnerOfItsParent() throws IOException {
    var cluster = new ClusterDirectory(setOtherOwner(root).resolve("cluster"));

    cluster.lockFiles().close();

    assertThat(readOwner(cluster.root())).containsEntry("uid", 0);
  }

  @Test
  void shouldWriteThroughAChainOfLinksAlsoToAMissingFile() throws IOException {
    Path shared = Files.createDirectory(root.resolve("shared"));
    Files.createSymbolicLink(shared.resolve("current.toml"), Path.of("first.toml"));
    Path link =
        Files.createSymbolicLink(root.resolve("cluster.toml"), Path.of("shared/current.toml"));

    DurableFiles.writeFile(link, "old");
    DurableFiles.writeFile(link, "new");

    assertThat(link).isSymbolicLink();
    assertThat(shared.resolve("first.toml")).hasContent("new");
    assertThat(shared.toFile().list()).containsExactlyInAnyOrder("current.toml", "first.toml");
  }

  @Test
  void shouldWriteThroughAUsersLinkAsRootOnlyToThatUsersFile() throws IOException {
    Path target = Files.writeString(root.resolve("target"), "old");
    Path link = setOtherOwner(Files.createSymbolicLink(root.resolve("node.key"), target));

    assertThatThrownBy(() -> DurableFiles.writeFile(link, "new"))
        .hasMessageContaining("another owner's file");
    assertThat(target).hasContent("old");

    setOtherOwner(target);
    DurableFiles.writeFile(link, "new");
    assertThat(target).hasContent("new");
  }

  @Test
  void shouldNameTheCauseForALinkToItself() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("cluster.toml"), Path.of("cluster.toml"));

    assertThatThrownBy(() -> DurableFiles.writeFile(link, "new"))
        .hasStackTraceContaining("symbolic links");
  }

  @Test
  void shouldNotListLostAndFoundAsANode() throws IOException {
    var cluster = new ClusterDirectory(root);
    Files.createDirectories(cluster.getNodeDirectory("lost+found"));

    assertThat(cluster.listNodeNames()).isEmpty();
  }

  private Path setOtherOwner(Path path) throws IOException {
    assumeTrue(FileCreation.isOwnedByRoot(root));
    for (var id : OTHER_OWNER.entrySet()) {
      Files.setAttribute(path, "unix:" + id.getKey(), id.getValue(), NOFOLLOW_LINKS);
    }
    return path;
  }

  private static Map<String, Object> readOwner(Path path) throws IOException {
    return Files.readAttributes(path, "unix:uid,gid");
  }
}
