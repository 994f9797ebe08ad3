package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import org.junit.jupiter.api.Test;

class DataDirectoryVersionTest {
  private static final String FILE_NAME = "identity";

  private final ListCluster cluster = new ListCluster();

  @Test
  void shouldMakeADirectoryOfVersion1UnreadableForItsRelease() {
    cluster.commitValues(3);
    rewriteIdentity(1);

    cluster.startNode(2);

    cluster.assertReplicasConverge();
    assertThatThrownBy(
            () -> new FileFormat("RVID", 1).readFile(cluster.disks[2].getRoot(), FILE_NAME))
        .hasMessageContaining("format version 2");
  }

  @Test
  void shouldRefuseADirectoryOfALaterRelease() {
    rewriteIdentity(3);

    assertThatThrownBy(() -> cluster.startNode(2))
        .hasMessage("file identity has format version 3, but this release supports version 2");
  }

  private void rewriteIdentity(int version) {
    cluster.cutPower(2);
    Directory root = cluster.disks[2].getRoot();
    ByteWriter content = new ByteWriter();
    content.writeString(new FileFormat("RVID", 2).readFile(root, FILE_NAME).readString());
    new FileFormat("RVID", version).writeFile(root, FILE_NAME, content);
  }
}
