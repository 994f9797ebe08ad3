package com.rivanne.fix.message;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.UtcTimestampPrecision;
import quickfix.field.MsgType;
import quickfix.field.TransactTime;

/** Reads and copies the optional fields of messages. */
public final class Fields {
  private Fields() {}

  public static String getText(FieldMap message, int tag, String defaultValue) {
    return message.getOptionalString(tag).orElse(defaultValue);
  }

  public static boolean getFlag(FieldMap message, int tag) {
    return getText(message, tag, "N").equals("Y");
  }

  /** Returns the field's value, from 1 to {@code maximum}, or 0 if it is absent. */
  public static int getPositiveInt(FieldMap message, int tag, int maximum)
      throws InvalidFieldException {
    if (!message.isSetField(tag)) {
      return 0;
    }
    String text = getText(message, tag, "");
    int value;
    try {
      value = Integer.parseInt(text);
    } catch (NumberFormatException _) {
      value = 0;
    }
    if (value < 1 || value > maximum) {
      throw new InvalidFieldException(
          "tag %d must be a number from 1 to %d, found '%s'".formatted(tag, maximum, text));
    }
    return value;
  }

  /** Returns the field's value, or 0 if it is absent or not a positive number. */
  public static int findPositiveInt(FieldMap message, int tag) {
    try {
      return getPositiveInt(message, tag, Integer.MAX_VALUE);
    } catch (InvalidFieldException _) {
      return 0;
    }
  }

  /** Returns the constant whose name, in any letter case, is the field's value. */
  public static <E extends Enum<E>> E getConstant(FieldMap message, int tag, E defaultValue)
      throws InvalidFieldException {
    if (!message.isSetField(tag)) {
      return defaultValue;
    }
    String text = getText(message, tag, "");
    Set<E> constants = EnumSet.allOf(defaultValue.getDeclaringClass());
    return constants.stream()
        .filter(constant -> constant.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidFieldException(
                    "tag %d must be one of %s, found '%s'".formatted(tag, constants, text)));
  }

  /** Returns a UTCTimestamp field as microseconds since 1970. */
  public static long getTimeUs(FieldMap message, int tag) throws FieldNotFound {
    Instant time = message.getUtcTimeStamp(tag).toInstant(ZoneOffset.UTC);
    return TimeUnit.SECONDS.toMicros(time.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(time.getNano());
  }

  public static void copyFields(FieldMap source, FieldMap target, int... tags) {
    for (int tag : tags) {
      source.getOptionalString(tag).ifPresent(value -> target.setString(tag, value));
    }
  }

  public static String getMessageType(Message message) {
    return getText(message.getHeader(), MsgType.FIELD, "");
  }

  public static Message createMessage(String messageType) {
    Message message = new Message();
    message.getHeader().setString(MsgType.FIELD, messageType);
    return message;
  }

  public static void writeTransactTime(Message message, @Nullable Instant time) {
    if (time != null) {
      // FIX 4.4 allows no finer precision.
      message.setUtcTimeStamp(
          TransactTime.FIELD,
          LocalDateTime.ofInstant(time, ZoneOffset.UTC),
          UtcTimestampPrecision.MILLIS);
    }
  }
}
