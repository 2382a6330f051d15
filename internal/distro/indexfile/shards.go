package indexfile

import "path"

// A sharded conda index has two levels: a list of shards by their hashes, and a shard for the builds of each package.
const (
	shardList      = "repodata_shards" + shardExtension
	shardExtension = ".msgpack.zst"
)

// parseShardList visits the shards.
func parseShardList(plain *Plain, visit func(*File)) (info Info, _ error) {
	in := &packReader{in: bufferFor(plain, bufferSize)}
	info.Packages = "."
	readInfo := func(name []byte) {
		switch string(name) {
		case "shards_base_url":
			info.Folder, info.Elsewhere = folderOf(in.string())
		case "base_url":
			folder, elsewhere := folderOf(in.string())
			if info.Packages = path.Clean(folder); elsewhere || len(folder) > maxPath {
				info.Packages = ""
			}
		default:
			in.skip()
		}
	}
	var file File
	readShard := func([]byte) {
		file.reset()
		file.Sums[SHA256] = in.appendSum(file.Sums[SHA256])
		if file.Name = append(append(file.Name, file.Sums[SHA256]...), shardExtension...); in.err == nil {
			info.Recognized = true
			visit(&file)
		}
	}
	in.members(func(name []byte) {
		switch string(name) {
		case "info":
			in.members(readInfo)
		case "shards":
			info.Recognized = in.members(readShard)
		default:
			in.skip()
		}
	})
	return info, in.end()
}

// parseShard visits the packages.
func parseShard(plain *Plain, visit func(*File)) (info Info, _ error) {
	in := &packReader{in: bufferFor(plain, bufferSize)}
	var file File
	readField := func(name []byte) {
		switch string(name) {
		case "size":
			file.Size = in.size()
		case "sha256":
			file.Sums[SHA256] = in.appendSum(file.Sums[SHA256][:0])
		case "md5":
			file.Sums[MD5] = in.appendSum(file.Sums[MD5][:0])
		default:
			in.skip()
		}
	}
	readPackage := func(name []byte) {
		file.reset()
		file.Name = append(file.Name, name...)
		if in.members(readField); in.err == nil {
			file.keepStrongest()
			visit(&file)
		}
	}
	info.Recognized = in.members(func(name []byte) {
		if hasPackages(name) {
			in.members(readPackage)
		} else {
			in.skip()
		}
	})
	return info, in.end()
}
