# For /etc/dovecot/tallyfold/.
require ["vnd.dovecot.pipe", "copy", "imapsieve", "environment"];

# To delete spam is not to want it.
if not environment :matches "imap.mailbox" ["*Trash", "*Deleted*", "*Bin", "*Junk*", "*Spam"] {
  pipe :copy "report-spam" ["not-spam"];
}
