package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileTest {
  @TempDir Path path;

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
