package com.rivanne.fix.message;

import java.lang.reflect.Field;
import quickfix.FieldException;
import quickfix.Message;
import quickfix.Session;

/** Accesses the private fields of QuickFIX/J for which it has no API. */
public final class EngineInternals {
  private static final Field MESSAGE_EXCEPTION = findField(Message.class, "exception");
  private static final Field SESSION_STATE = findField(Session.class, "state");

  private EngineInternals() {}

  /** Makes a session answer {@code message} with the Reject for {@code exception}. */
  static void setException(Message message, FieldException exception) {
    try {
      MESSAGE_EXCEPTION.set(message, exception);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot write " + MESSAGE_EXCEPTION, e);
    }
  }

  public static quickfix.SessionState getState(Session session) {
    try {
      return (quickfix.SessionState) SESSION_STATE.get(session);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + SESSION_STATE, e);
    }
  }

  private static Field findField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError(type + " has no field " + name, e);
    }
  }
}
