# For /etc/dovecot/tallyfold/.
require ["vnd.dovecot.pipe", "copy", "imapsieve", "environment", "imap4flags", "regex", "variables", "special-use"];

if environment :matches "imap.mailbox" "*" {
  set "folder" "${1}";
}

# To delete spam is not to want it.
if not anyof (
  string :regex "${folder}" "^(INBOX[./])?(Trash|(Recycle )?Bin|Deleted( Items| Messages)?|Junk( E-?mail| Mail)?|Spam)([./].*)?$",
  specialuse_exists "${folder}" "\\Trash",
  specialuse_exists "${folder}" "\\Junk"
) {
  # No sweep is to put it back, though none may have seen it in Junk.
  addflag "TallyfoldWasJunk";
  # What is appended may come from anywhere, such as an import of a whole mailbox.
  if environment :is "imap.cause" "COPY" {
    pipe :copy "report-spam" ["not-spam"];
  }
}
