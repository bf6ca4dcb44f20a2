package store

import "path/filepath"

// ReplicaDir returns where a store keeps its replica, given the node's data folder.
func ReplicaDir(dir string) string { return filepath.Join(dir, dataDir) }
