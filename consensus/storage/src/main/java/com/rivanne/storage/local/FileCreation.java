package com.rivanne.storage.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates files and directories. What root creates in another user's directory gets that
 * directory's owner and group, so that the user's nodes and commands can still use it.
 */
public final class FileCreation {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileCreation.class);
  private static final Integer ROOT_USER_ID = 0;

  private FileCreation() {}

  /** Creates {@code directory} unless it exists, and returns it. Its parent must exist. */
  public static Path createDirectory(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    try {
      inheritOwner(Files.createDirectory(directory, attributes));
    } catch (FileAlreadyExistsException e) {
      if (!FileStatus.isDirectory(directory)) {
        throw e;
      }
    }
    return directory;
  }

  /** Creates an empty {@code file} unless it exists, and returns {@link #resolveLinks} of it. */
  public static Path createFile(Path file, FileAttribute<?>... attributes) throws IOException {
    Path target = resolveLinks(file);
    try {
      inheritOwner(Files.createFile(target, attributes));
    } catch (FileAlreadyExistsException _) {
      // It keeps its owner.
    }
    return target;
  }

  /**
   * Returns the path, which may be missing, that a write to {@code file} must change.
   *
   * @throws FileSystemException if a user other than root has made a link to what is not that
   *     user's, and this process is root. It would otherwise overwrite any file for that user.
   */
  public static Path resolveLinks(Path file) throws IOException {
    if (!Files.isSymbolicLink(file)) {
      return file;
    }
    // Also throws for a cycle.
    boolean exists = FileStatus.exists(file);
    Path target = resolveLinks(file.resolveSibling(Files.readSymbolicLink(file)));
    Object linkOwnerId = getOwnerId(file);
    if (!linkOwnerId.equals(ROOT_USER_ID)
        && new UnixSystem().getUid() == ROOT_USER_ID
        && !linkOwnerId.equals(getOwnerId(exists ? target : getParent(target).toRealPath()))) {
      throw new FileSystemException(
          file.toString(),
          target.toString(),
          "root does not write through a user's link to another owner's file");
    }
    return target;
  }

  public static boolean isOwnedByRoot(Path path) throws IOException {
    return getOwnerId(path).equals(ROOT_USER_ID);
  }

  private static void inheritOwner(Path created) throws IOException {
    if (!isOwnedByRoot(created)) {
      return;
    }
    Map<String, Object> parent = Files.readAttributes(getParent(created), "unix:uid,gid");
    if (!ROOT_USER_ID.equals(parent.get("uid"))) {
      try {
        Files.setAttribute(created, "unix:gid", parent.get("gid"), NOFOLLOW_LINKS);
        Files.setAttribute(created, "unix:uid", parent.get("uid"), NOFOLLOW_LINKS);
      } catch (FileSystemException e) {
        // Root of a container may lack the capability, or a mapping of that user.
        LOGGER.warn("Cannot give {} to the owner of its directory: {}", created, e.getReason());
      }
    }
  }

  private static Object getOwnerId(Path path) throws IOException {
    return Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS);
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
