package testindex

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path"
)

// ShardList is the name of a sharded conda index.
const ShardList = "repodata_shards.msgpack.zst"

// Shards returns the files of a sharded conda index, with a shard for each package. A package's content is its name.
func Shards(baseURL, shardsURL string, packages ...string) map[string]string {
	files := map[string]string{}
	var shards []any
	for _, name := range packages {
		sum := sha256.Sum256([]byte(name))
		shard := Zstd(pack(nil, []any{"packages", []any{}, "packages.conda", []any{name, []any{"name", "x", "sha256", sum[:], "size", len(name)}}}))
		id := sha256.Sum256(shard)
		files[path.Join(shardsURL, fmt.Sprintf("%x.msgpack.zst", id))], shards = string(shard), append(shards, name, id[:])
	}
	files[ShardList] = string(Zstd(pack(nil, []any{"shards", shards, "info", []any{"base_url", baseURL, "shards_base_url", shardsURL}})))
	return files
}

// pack writes MessagePack. A slice has a map's names and values in turn.
func pack(to []byte, value any) []byte {
	head := func(first byte, number int) []byte {
		return binary.BigEndian.AppendUint32(append(to, first), uint32(number))
	}
	switch v := value.(type) {
	case int:
		return head(0xce, v)
	case string:
		return append(head(0xdb, len(v)), v...)
	case []byte:
		return append(head(0xc6, len(v)), v...)
	case []any:
		to = head(0xdf, len(v)/2)
		for _, item := range v {
			to = pack(to, item)
		}
	}
	return to
}
