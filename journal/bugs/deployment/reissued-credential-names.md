# A reissued name read another firm's checkpoints

**Found** by an independent test of identities (a model). After `revoke desk` and `credential desk --firms 2`, firm
2 read a checkpoint and the FIX state of firm 1.

**Cause.** The name alone owned the checkpoints.

**Fix.** `CredentialTable` derives the owner from the order of issues. A successor inherits only if it has all
firms of its predecessor. Deleting at the revocation would cost a firm its FIX position whenever it rotates its
token.

**Test.** `RevocationTest`. **Cost.** A name that was reissued for other or fewer firms before the upgrade starts
without checkpoints.
