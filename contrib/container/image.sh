#!/usr/bin/env bash
# Writes a container image that holds one static binary: image.sh BINARY LICENCES ARCH VERSION OUT
# It is an OCI archive, which `docker load` and `podman load` take. Making it needs neither.
set -euo pipefail
umask 022
binary=$1 licences=$2 arch=$3 out=$5
tag=${4//[^A-Za-z0-9._-]/-}
user=65532

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
install -Dm755 "$binary" "$work/root/usr/bin/tallyfold"
install -Dm644 "$licences" "$work/root/usr/share/doc/tallyfold/copyright"
mkdir -p "$work/root/data" "$work/image/blobs/sha256"

pack() { tar --sort=name --mtime "@${SOURCE_DATE_EPOCH:-0}" --numeric-owner "$@"; }
digest() { sha256sum "$1" | cut -d' ' -f1; }

# store adds a file to the image, and prints the fields that refer to it.
store() { # FILE TYPE
	cp "$1" "$work/image/blobs/sha256/$(digest "$1")"
	printf '"mediaType":"application/vnd.oci.image.%s","digest":"sha256:%s","size":%d' "$2" "$(digest "$1")" "$(stat -c %s "$1")"
}

cd "$work"
pack -C root --owner 0 --group 0 -cf layer usr
pack -C root --owner $user --group $user -rf layer data
gzip -nk layer
cat >config <<EOF
{"architecture":"$arch","os":"linux",
 "config":{"User":"$user:$user","Entrypoint":["/usr/bin/tallyfold"],"Cmd":["--help"],"Env":["PATH=/usr/bin"],
           "WorkingDir":"/data","Volumes":{"/data":{}}},
 "rootfs":{"type":"layers","diff_ids":["sha256:$(digest layer)"]}}
EOF
cat >manifest <<EOF
{"schemaVersion":2,"mediaType":"application/vnd.oci.image.manifest.v1+json",
 "config":{$(store config config.v1+json)},"layers":[{$(store layer.gz layer.v1.tar+gzip)}]}
EOF
cat >image/index.json <<EOF
{"schemaVersion":2,"manifests":[{$(store manifest manifest.v1+json),
 "annotations":{"io.containerd.image.name":"localhost/tallyfold:latest",
                "org.opencontainers.image.ref.name":"localhost/tallyfold:latest","org.opencontainers.image.version":"$tag"}}]}
EOF
echo '{"imageLayoutVersion":"1.0.0"}' >image/oci-layout
# Docker reads this file in place of the index, unless it keeps its images in containerd.
cat >image/manifest.json <<EOF
[{"Config":"blobs/sha256/$(digest config)","RepoTags":["localhost/tallyfold:latest"],"Layers":["blobs/sha256/$(digest layer.gz)"]}]
EOF
pack -C image --owner 0 --group 0 -cf "$out" blobs index.json manifest.json oci-layout
