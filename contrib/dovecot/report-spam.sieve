# For /etc/dovecot/tallyfold/.
require ["vnd.dovecot.pipe", "copy", "imap4flags"];

# What its reader has put in Junk is not for a sweep to bring back.
removeflag "TallyfoldSwept";
pipe :copy "report-spam";
