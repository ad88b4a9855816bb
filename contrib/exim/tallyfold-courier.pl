# For /etc/exim4/, or the folder of Exim's configuration file. tallyfold-acl.conf runs it for each message:
#
#   perl tallyfold-courier.pl SOCKET HOST:PORT
#
# It returns once it listens at SOCKET. Behind that it takes one whole request, carries it to the
# scan port, and brings the answer back. After 6 s it is gone, whatever it was doing.

use strict;
use warnings;
use IO::Socket::INET;
use IO::Socket::UNIX;

my ($path, $scan_port) = @ARGV;
unlink $path;
umask 077;
my $door = IO::Socket::UNIX->new(Local => $path, Listen => 1) or die "listening at $path: $!\n";
exit if fork // die "fork: $!\n";

close $_ for *STDIN, *STDOUT, *STDERR;    # Exim waits for their end.
$SIG{ALRM} = sub { unlink $path; exit 1 };
alarm 6;
my $exim = $door->accept or exit 1;
$SIG{ALRM} = 'DEFAULT';
unlink $path;

local $/;
my $request = <$exim>;
my $milter = IO::Socket::INET->new($scan_port) or exit 1;
print {$milter} $request;
print {$exim} <$milter>;
