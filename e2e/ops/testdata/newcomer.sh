#!/bin/bash
# newcomer.sh SCRATCH COMMANDS: runs an operator's commands on a stand-in for a fresh Debian machine that has Postfix and Rspamd.
# It must be the first process of new mount, process and network namespaces. Every change goes to overlays in SCRATCH.
set -euo pipefail
[ $$ = 1 ] || { echo "$0: this would change the machine itself" >&2 && exit 1; }
mount -t tmpfs scratch "$1"
for dir in etc usr var; do
	mkdir -p "$1/$dir/"{upper,work}
	mount -t overlay overlay -o "lowerdir=/$dir,upperdir=$1/$dir/upper,workdir=$1/$dir/work" "/$dir"
done
mount -t tmpfs run /run
ip link set lo up

# Debian's settings for an Internet site.
cp /usr/share/postfix/master.cf.dist /etc/postfix/master.cf
cp /usr/share/postfix/main.cf.debian /etc/postfix/main.cf
postconf -e 'myhostname = mx.example.org' 'mydestination = $myhostname, localhost' 'inet_protocols = ipv4' \
	'alias_maps = inline:{ postmaster=root }' 'alias_database =' 'maillog_file = /var/log/mail.log'
postfix start 2>/dev/null

# systemd does not run here. This starts a unit's command as its user, with its folder and its environment, and with none of its confinement.
# The command takes SLOW_START seconds longer to start, as on a busy machine.
mkdir -p /run/systemd/system
cat >/usr/local/bin/systemctl <<'END'
#!/bin/bash
[[ $1 == *restart ]] || exit 0
shift
for name; do
	unit=/lib/systemd/system/$name.service
	field() { sed -n "s/^$1=-\?//p" "$unit"; }
	[ -z "$(field AssertPathExists)" ] || [ -e "$(field AssertPathExists)" ] || exit 1
	if [ -e "/run/$name.pid" ]; then
		kill "$(cat "/run/$name.pid")" && timeout 30 tail --pid "$(cat "/run/$name.pid")" -s 0.1 -f /dev/null
	fi
	user=$(field User) group=$(field Group) state=$(field StateDirectory)
	[ -z "$state" ] || { mkdir -p "/var/lib/$state" && chown -R "$user:$group" "/var/lib/$state"; }
	[ -z "$(field EnvironmentFile)" ] || . "$(field EnvironmentFile)"
	eval "(sleep ${SLOW_START:-0}; exec setpriv --reuid $user --regid ${group:-$user} --clear-groups $(field ExecStart))" ">>/var/log/$name.log 2>&1 &"
	echo $! >"/run/$name.pid"
done
END
# What has no sudo runs as an ordinary user.
cat >/usr/local/bin/as-user <<'END'
#!/bin/sh
exec setpriv --reuid nobody --regid nogroup --clear-groups env PATH=/usr/bin:/bin "$@"
END
chmod +x /usr/local/bin/{systemctl,as-user}
export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin DEBIAN_FRONTEND=noninteractive

trap 'tail -n 20 /var/log/{mail,tallyfold*,rspamd}.log 2>/dev/null' ERR
eval "$(sed -E 's/^ *tallyfold /as-user &/; s/^ *sudo //; s/apt install/apt-get -qq -y --no-install-recommends install/' <<<"$2")"
