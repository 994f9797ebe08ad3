package com.rivanne.fix;

import java.time.Duration;
import java.time.LocalDateTime;
import quickfix.ConfigError;
import quickfix.DataDictionary;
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

/** Parses an initiator's messages, and prepares them for validation by {@link FixEngine}. */
final class MessageParser {
  static final String DICTIONARY_RESOURCE = "FIX44.xml";
  private static final DataDictionary DICTIONARY = loadDictionary();

  private MessageParser() {}

  /** Parsing stops at a repeated or misplaced field, which {@link Message#getException} names. */
  static Message parseMessage(String text) throws InvalidMessage {
    Message message = new Message(text, DICTIONARY, true);
    // QuickFIX/J would load another version's dictionary for each session that names one.
    message.getHeader().removeField(ApplVerID.FIELD);
    copyCustomFieldsFromGroups(message, message);
    // FIX 4.4 defines no Account for a mass cancel, so validation would reject the message.
    if (Fields.getMessageType(message).equals(MsgType.ORDER_MASS_CANCEL_REQUEST)) {
      message
          .getOptionalString(Account.FIELD)
          .ifPresent(firm -> message.setString(CustomTags.FIRM, firm));
      message.removeField(Account.FIELD);
    }
    return message;
  }

  /** Makes the checks of fields and time that the engine would make only after a takeover. */
  static void validateLogon(Message logon) throws InvalidFieldException {
    if (!Fields.getText(logon.getHeader(), BeginString.FIELD, "").equals(DICTIONARY.getVersion())) {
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
    if (Duration.between(sendingTime, SystemTime.getLocalDateTime()).abs().toSeconds()
        > Session.DEFAULT_MAX_LATENCY) {
      throw new InvalidFieldException(
          "SendingTime (52) must be within "
              + Session.DEFAULT_MAX_LATENCY
              + " s of the current UTC time");
    }
  }

  /** QuickFIX/J puts a user-defined field into the repeating group that precedes it. */
  private static void copyCustomFieldsFromGroups(FieldMap parent, Message message) {
    for (var groupTags = parent.groupKeyIterator(); groupTags.hasNext(); ) {
      for (Group group : parent.getGroups(groupTags.next())) {
        Fields.copyFields(
            group,
            message,
            CustomTags.FIRM,
            CustomTags.CANCEL_ON_DISCONNECT_MS,
            CustomTags.REPORT_START,
            CustomTags.SELF_TRADE_PREVENTION);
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
