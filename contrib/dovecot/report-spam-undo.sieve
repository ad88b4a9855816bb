# For /etc/dovecot/tallyfold/.
require ["vnd.dovecot.pipe", "copy", "imapsieve", "environment", "imap4flags", "regex"];

# To delete spam is not to want it. These are whole names, in either case, with the folders inside them.
if not environment :regex "imap.mailbox" "^(INBOX[./])?(Trash|(Recycle )?Bin|Deleted( Items| Messages)?|Junk( E-?mail| Mail)?|Spam)([./].*)?$" {
  # No sweep is to put it back, though none may have seen it in Junk.
  addflag "TallyfoldWasJunk";
  # What is appended may come from anywhere, such as an import of a whole mailbox.
  if environment :is "imap.cause" "COPY" {
    pipe :copy "report-spam" ["not-spam"];
  }
}
