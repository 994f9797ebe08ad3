package com.rivanne.fuzz;

import com.rivanne.codec.ByteReader;
import java.util.List;
import java.util.function.Consumer;
import org.junit.platform.commons.support.ModifierSupport;
import org.junit.platform.commons.support.ReflectionSupport;

/** Finds each message's static {@code readFrom} method, so that a new one is fuzzed at once. */
final class MessageDecoders {
  private static final String CLASS_NAME_PATTERN =
      ".*(Message|Request|Response|Notice|Update|Command|Replacement|Membership|NodeLoad|NodeStatus|SessionState)";

  private MessageDecoders() {}

  static List<Consumer<ByteReader>> findDecoders() {
    return ReflectionSupport.streamAllClassesInPackage(
            "com.rivanne", _ -> true, name -> name.matches(CLASS_NAME_PATTERN))
        .flatMap(type -> ReflectionSupport.findMethod(type, "readFrom", ByteReader.class).stream())
        .filter(ModifierSupport::isStatic)
        .distinct()
        .<Consumer<ByteReader>>map(
            method -> frame -> ReflectionSupport.invokeMethod(method, null, frame))
        .toList();
  }
}
