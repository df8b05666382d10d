package checksum

import (
	"reflect"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
)

// LockBackend returns the server's database. Until unlock is called, no snapshot from the leader replaces and closes it,
// after which a commit would be fatal. A read transaction that has begun stays valid after unlock. The caller must not
// call EtcdServer.Backend or use EtcdServer.KV meanwhile. etcd does not export this lock.
func LockBackend(server *etcdserver.EtcdServer) (database backend.Backend, unlock func()) {
	fields := reflect.ValueOf(server).Elem()
	lock := getFieldPointer[sync.RWMutex](fields, "bemu")
	lock.RLock()
	return *getFieldPointer[backend.Backend](fields, "be"), sync.OnceFunc(lock.RUnlock)
}

// getFieldPointer panics unless the named field has the type T.
func getFieldPointer[T any](fields reflect.Value, name string) *T {
	return (*T)(fields.FieldByName(name).Addr().Convert(reflect.TypeFor[*T]()).UnsafePointer())
}
