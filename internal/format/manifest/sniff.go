package manifest

// LooksLikeNode reports whether data begins as a node does. Only [Decode] can tell for sure.
func LooksLikeNode(data []byte) bool {
	return len(data) > headerSize && data[0] == formatVersion && (data[1] == directoryNode || data[1] == chunkListNode) && data[2] <= maxHeight
}
