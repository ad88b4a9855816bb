# For /etc/dovecot/tallyfold/.
require ["vnd.dovecot.pipe", "copy", "imapsieve", "environment", "imap4flags"];

# To delete spam is not to want it.
if not environment :matches "imap.mailbox" ["*Trash", "*Deleted*", "*Bin", "*Junk*", "*Spam"] {
  # No sweep is to put it back, though none may have seen it in Junk.
  addflag "TallyfoldWasJunk";
  # What is appended may come from anywhere, such as an import of a whole mailbox.
  if environment :is "imap.cause" "COPY" {
    pipe :copy "report-spam" ["not-spam"];
  }
}
