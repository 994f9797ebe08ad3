package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileTest {
  @TempDir Path path;

  @Test
  void shouldReadCachedBytesUnlessTheFileEndsOrIsClosed() {
    byte[] bytes = new byte[200_000];
    new SplittableRandom(1).nextBytes(bytes);
    byte[] target = new byte[bytes.length];
    StorageFile file = LocalDirectory.open(path).createFile("data");
    file.write(0, bytes, 0, bytes.length);
    assumeTrue(file.readIfCached(0, target, 0, 1), "the file system supports RWF_NOWAIT");

    assertThat(file.readIfCached(1, target, 1, bytes.length - 1)).isTrue();
    assertThat(target).isEqualTo(bytes);
    assertThat(file.readIfCached(1, target, 0, bytes.length)).isFalse();
    file.close();
    assertThat(file.readIfCached(0, target, 0, 1)).isFalse();
  }

  @Test
  void shouldReportAFailedReadAsCorruptionUnlessTheFileIsClosed() throws IOException {
    // The operating system fails each read of a directory, with the exception type of an EIO.
    StorageFile file = new LocalFile(path, FileChannel.open(path), /* isWriteThrough= */ false);

    assertThatThrownBy(() -> file.readBytes(5, 3))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("cannot read 3 bytes at position 5");

    file.close();

    assertThatThrownBy(() -> file.readBytes(5, 3)).isInstanceOf(StorageException.class);
  }
}
