#!/usr/bin/env bash
# Builds a release: dist.sh OUT ARCH...
# For each architecture (amd64, arm64), a tarball, a .deb and a container image of one static binary.
# The same commit and Go version give the same bytes. It needs dpkg-deb, but not root.
set -euo pipefail
umask 022
mkdir -p "$1"
out=$(realpath "$1")
shift
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

export CGO_ENABLED=0
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH
# A tag v1.2.3 names a release. Any other commit is named by its time, so that later ones upgrade it.
if [[ -z ${VERSION:-} ]]; then
	VERSION=$(git describe --tags --exact-match --match 'v[0-9]*' 2>/dev/null) ||
		VERSION=0.0~$(date -u -d "@$SOURCE_DATE_EPOCH" +%Y%m%d.%H%M%S)
fi
VERSION=${VERSION#v}

build() { # ARCH FILE
	GOOS=linux GOARCH=$1 go build -trimpath -buildvcs=false -o "$2" \
		-ldflags "-s -w -X tallyfold.org/tallyfold/internal/program.release=$VERSION" ./cmd/tallyfold
}

# licences prints ours, and those of all that is linked in, as most of them require.
licences() {
	printf 'Tallyfold is copyright its authors, under this licence.\n'
	cat LICENSE
	printf '\n\n==== The Go standard library ====\n\n'
	cat "$(go env GOROOT)/LICENSE"
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/tallyfold | LC_ALL=C sort -u |
		while read -r module dir; do
			printf '\n\n==== %s, unchanged; "go mod download" gets its source by that name ====\n\n' "$module"
			find "$dir" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) | LC_ALL=C sort |
				xargs -rd '\n' cat | grep '' || { echo "$module has no licence" >&2 && exit 1; }
		done
}

# unlink_missing turns the documents' links to files that are not packaged, such as source code and the journal, into plain text.
unlink_missing() { # FOLDER
	find "$1" -name '*.md' -execdir perl -0pi -e 's{\[([^][]*)\]\(([^)#:]+)(#[^)]*)?\)}{-e $2 ? $& : $1}ge' {} +
}

# common lays out all that is the same for every architecture.
common() { # ROOT
	local doc=$1/usr/share/doc/tallyfold here=$work/tallyfold
	install -d "$1"/{etc/tallyfold,var/lib/tallyfold,usr/share/man/man1} "$doc/examples" \
		"$1"/usr/share/{bash-completion/completions,zsh/vendor-completions,fish/vendor_completions.d}
	install -Dm644 -t "$1/lib/systemd/system" contrib/systemd/*.service
	install -Dm644 contrib/systemd/tallyfold-milter.default "$1/etc/default/tallyfold-milter"
	install -m644 -t "$doc" README.md CHANGELOG.md
	install -Dm644 -t "$doc/docs" docs/*.{md,png,json}
	find docs/results -name '*.svg' -exec install -Dm644 -t "$doc/docs/results" {} +
	cp -r --no-preserve=mode contrib/{container,dovecot,exim,prometheus,rspamd,sample,spamassassin} "$doc/examples"
	rm "$doc/examples/container/image.sh"
	ln -s examples "$doc/contrib"
	unlink_missing "$doc"
	go run ./contrib/man "$1/usr/share/man/man1"
	gzip -9n "$1"/usr/share/man/man1/*
	licences >"$doc/copyright"
	build "$(go env GOHOSTARCH)" "$here"
	"$here" completion bash >"$1/usr/share/bash-completion/completions/tallyfold"
	"$here" completion zsh >"$1/usr/share/zsh/vendor-completions/_tallyfold"
	"$here" completion fish >"$1/usr/share/fish/vendor_completions.d/tallyfold.fish"
}

package() { # ARCH
	local root=$work/$1 name=tallyfold_${VERSION}_$1 kib
	cp -r "$work/common" "$root"
	build "$1" "$root/usr/bin/tallyfold"
	tar -C "$root" --sort=name --mtime "@$SOURCE_DATE_EPOCH" --owner 0 --group 0 --numeric-owner \
		--transform "s|^\.|$name|" -cf - . | gzip -n >"$out/$name.tar.gz"

	contrib/container/image.sh "$root/usr/bin/tallyfold" "$root/usr/share/doc/tallyfold/copyright" "$1" "$VERSION" "$out/$name.oci.tar"

	kib=$(du -sk --apparent-size "$root" | cut -f1)
	install -Dm755 -t "$root/DEBIAN" contrib/debian/{postinst,prerm,postrm}
	sed "s/@VERSION@/$VERSION/; s/@ARCH@/$1/; s/@KIB@/$kib/" contrib/debian/control >"$root/DEBIAN/control"
	echo /etc/default/tallyfold-milter >"$root/DEBIAN/conffiles"
	(cd "$root" && find lib usr -type f | LC_ALL=C sort | xargs md5sum >DEBIAN/md5sums)
	dpkg-deb --root-owner-group -Zxz -z1 --build "$root" "$out/$name.deb" >/dev/null
}

common "$work/common"
for arch in "$@"; do
	package "$arch"
done
cd "$out"
sha256sum "tallyfold_${VERSION}_"* | tee SHA256SUMS
