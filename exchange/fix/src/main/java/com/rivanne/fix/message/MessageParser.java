package com.rivanne.fix.message;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Field;
import quickfix.FieldException;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.Session;
import quickfix.SystemTime;
import quickfix.field.Account;
import quickfix.field.ApplVerID;
import quickfix.field.BeginString;
import quickfix.field.MsgType;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;
import quickfix.field.Signature;
import quickfix.field.SignatureLength;

/** Parses an initiator's messages, and prepares them for validation by QuickFIX/J. */
public final class MessageParser {
  private static final int FIRST_USER_DEFINED_TAG = 5000;
  public static final String DICTIONARY_RESOURCE = "FIX44.xml";
  private static final DataDictionary DICTIONARY = loadDictionary();
  private static final String SOH = "\u0001";
  private static final int TRAILER_LENGTH = ("10=000" + SOH).length();
  private static final Set<String> ROUTING_TAGS = Set.of("8", "34", "35", "49", "56");

  private MessageParser() {}

  /**
   * Throws only for a garbled message. For an invalid, repeated or misplaced field, the result has
   * a {@link Message#getException}, which the engine answers with a Reject.
   */
  public static Message parseMessage(String text) throws InvalidMessage {
    Message message;
    try {
      message = new Message(text, DICTIONARY, true);
    } catch (InvalidMessage e) {
      return parseHeader(text, e);
    }
    checkDataLengths(message.getHeader(), message);
    checkDataLengths(message, message);
    checkDataLengths(message.getTrailer(), message);
    // QuickFIX/J would load another version's dictionary for each session that names one.
    message.getHeader().removeField(ApplVerID.FIELD);
    copyCustomFieldsFromGroups(message, message);
    // FIX 4.4 defines no Account for a mass cancel, so validation would reject the message.
    if (Fields.getMessageType(message).equals(MsgType.ORDER_MASS_CANCEL_REQUEST)) {
      message.getOptionalString(Account.FIELD).ifPresent(firm -> setFirm(message, firm));
      message.removeField(Account.FIELD);
    }
    return message;
  }

  /**
   * Makes the checks of fields and time that the engine would make only after a takeover. Returns
   * the SendingTime in milliseconds since 1970.
   */
  public static long validateLogon(Message logon) throws InvalidFieldException {
    if (!hasSupportedVersion(logon)) {
      throw new InvalidFieldException("BeginString (8) must be " + DICTIONARY.getVersion());
    }
    DateCache.clearIfFull();
    LocalDateTime sendingTime;
    try {
      DICTIONARY.validate(logon);
      sendingTime = logon.getHeader().getUtcTimeStamp(SendingTime.FIELD);
    } catch (FieldNotFound | FieldException | IncorrectDataFormat | IncorrectTagValue e) {
      throw new InvalidFieldException("invalid Logon: " + e.getMessage());
    }
    if (!isTimely(sendingTime)) {
      throw new InvalidFieldException(
          "SendingTime (52) must be within "
              + Session.DEFAULT_MAX_LATENCY
              + " s of the current UTC time");
    }
    return sendingTime.toInstant(ZoneOffset.UTC).toEpochMilli();
  }

  /** Returns null unless {@code text} is valid, because a credential can write its stored state. */
  public static @Nullable Message parseStoredRequest(String text) {
    DateCache.clearIfFull();
    try {
      Message message = parseMessage(text);
      if (message.getException() != null || !hasSupportedVersion(message)) {
        return null;
      }
      DICTIONARY.validate(message);
      return message;
    } catch (InvalidMessage
        | FieldNotFound
        | FieldException
        | IncorrectDataFormat
        | IncorrectTagValue _) {
      return null;
    }
  }

  /**
   * Returns the SendingTime of a Logon that may be invalid, in milliseconds since 1970. Of two
   * clocks that disagree, it takes the earlier, so that no later Logon seems to precede this one.
   */
  public static long estimateSendingTimeMs(Message logon) {
    DateCache.clearIfFull();
    LocalDateTime time = SystemTime.getLocalDateTime();
    try {
      LocalDateTime sendingTime = logon.getHeader().getUtcTimeStamp(SendingTime.FIELD);
      if (isTimely(sendingTime) || sendingTime.isBefore(time)) {
        time = sendingTime;
      }
    } catch (FieldNotFound | FieldException _) {
      // Only this gateway's clock is known.
    }
    return time.toInstant(ZoneOffset.UTC).toEpochMilli();
  }

  private static boolean hasSupportedVersion(Message message) {
    return Fields.getText(message.getHeader(), BeginString.FIELD, "")
        .equals(DICTIONARY.getVersion());
  }

  private static boolean isTimely(LocalDateTime sendingTime) {
    return Duration.between(sendingTime, SystemTime.getLocalDateTime()).abs().toSeconds()
        <= Session.DEFAULT_MAX_LATENCY;
  }

  private static void setFirm(Message message, String account) {
    String firm = Fields.getText(message, CustomTags.FIRM, account);
    if (!firm.replaceFirst("^0+", "").equals(account.replaceFirst("^0+", ""))) {
      String cause =
          "tag %d must be Account (1) '%s' or absent, found '%s'"
              .formatted(CustomTags.FIRM, account, firm);
      EngineInternals.setException(
          message,
          new FieldException(SessionRejectReason.VALUE_IS_INCORRECT, cause, CustomTags.FIRM));
    }
    message.setString(CustomTags.FIRM, account);
  }

  /** A message that arrived intact would fail with {@code failure} again if it were resent. */
  private static Message parseHeader(String text, InvalidMessage failure) throws InvalidMessage {
    String[] fields = text.split(SOH, -1);
    int checksum = text.chars().limit(Math.max(0, text.length() - TRAILER_LENGTH)).sum() % 256;
    if (fields.length < 3
        || !fields[2].startsWith("35=")
        || !text.endsWith(SOH + String.format(Locale.ROOT, "10=%03d", checksum) + SOH)) {
      throw failure;
    }
    Message message = new Message();
    for (String field : List.of(fields).reversed()) {
      String[] parts = field.split("=", 2);
      if (parts.length == 2 && ROUTING_TAGS.contains(parts[0])) {
        message.getHeader().setString(Integer.parseInt(parts[0]), parts[1]);
      }
    }
    // QuickFIX/J appends the whole message, which may hold a password.
    String cause =
        String.valueOf(failure.getMessage()).replace(text, "the message").split(SOH, 2)[0];
    EngineInternals.setException(message, new FieldException(SessionRejectReason.OTHER, cause, -1));
    return message;
  }

  /** QuickFIX/J extends a data field to the next delimiter, which can remove the next field. */
  private static void checkDataLengths(FieldMap parent, Message message) {
    for (var fields = parent.iterator(); fields.hasNext(); ) {
      Field<?> field = fields.next();
      if (DICTIONARY.isDataField(field.getTag())) {
        int lengthTag =
            field.getTag() == Signature.FIELD ? SignatureLength.FIELD : field.getTag() - 1;
        String length = Fields.getText(parent, lengthTag, "");
        if (!length.matches("0*" + field.getObject().toString().length())) {
          String cause =
              "tag %d must be the length of tag %d, found '%s'"
                  .formatted(lengthTag, field.getTag(), length);
          EngineInternals.setException(
              message,
              new FieldException(SessionRejectReason.VALUE_IS_INCORRECT, cause, lengthTag));
        }
      }
    }
    for (var groupTags = parent.groupKeyIterator(); groupTags.hasNext(); ) {
      parent.getGroups(groupTags.next()).forEach(group -> checkDataLengths(group, message));
    }
  }

  /** QuickFIX/J puts a user-defined field into the repeating group that precedes it. */
  private static void copyCustomFieldsFromGroups(FieldMap parent, Message message) {
    for (var groupTags = parent.groupKeyIterator(); groupTags.hasNext(); ) {
      for (Group group : parent.getGroups(groupTags.next())) {
        for (var fields = group.iterator(); fields.hasNext(); ) {
          int tag = fields.next().getTag();
          if (tag >= FIRST_USER_DEFINED_TAG) {
            Fields.copyFields(group, message, tag);
          }
        }
        copyCustomFieldsFromGroups(group, message);
      }
    }
  }

  private static DataDictionary loadDictionary() {
    try {
      DataDictionary dictionary = new DataDictionary(DICTIONARY_RESOURCE);
      dictionary.setCheckUserDefinedFields(false);
      return dictionary;
    } catch (ConfigError e) {
      throw new IllegalStateException("cannot load " + DICTIONARY_RESOURCE, e);
    }
  }
}
