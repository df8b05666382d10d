package localcluster_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

const (
	bucketLocation       = "s3://backups/wisp"
	accessKey, secretKey = "test-access-key", "test-secret-key"
)

// bucketServer is SeaweedFS behind a proxy.
type bucketServer struct {
	client      *minio.Client
	environment []string
	// refusedPrefix makes the proxy refuse the requests whose method and path start with it.
	refusedPrefix atomic.Value
}

func startBucketServer(t *testing.T) *bucketServer {
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "List", "Write"]}]}`, accessKey, secretKey)
	directory, address := t.TempDir(), ""
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
		"-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.port.iceberg=0", "-s3.config=" + writeFile(t, []byte(identities)),
	}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		address = servertest.FindFreeAddress(t)
		_, port, _ := net.SplitHostPort(address)
		arguments = append(arguments, "-"+flag+"="+port)
	}
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "weed"), arguments...)
	command.Dir, command.Env = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_ = client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
		_, err := client.PutObject(t.Context(), "backups", "other", strings.NewReader("other"), 5, minio.PutObjectOptions{})
		return err == nil
	}, waitTimeout, pollInterval)

	server, proxy := &bucketServer{client: client}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if prefix, _ := server.refusedPrefix.Load().(string); prefix != "" && strings.HasPrefix(request.Method+" "+request.URL.Path, prefix) {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(front.Close)
	server.environment = []string{"AWS_ENDPOINT_URL=" + front.URL, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey}
	return server
}

func (c *clusterProcess) createBucketSnapshot() (result backup.Result) {
	require.NoError(c.t, json.Unmarshal([]byte(c.requireSuccess("backup", "create", bucketLocation, "--json")), &result))
	return result
}

func TestRestoreFromABucketServesAnEnrolledRobot(t *testing.T) {
	t.Parallel()
	skopeo, bucket := testenv.RequireProgram(t, "skopeo"), startBucketServer(t)
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	cluster.environment = bucket.environment
	untagged := cluster.pushFile("first", "app:stable")
	robot := cluster.startRobot("robot", cluster.createToken("--site", "depot"))
	waitForImage(cluster.pushFile("second", "app:stable"), robot)

	bucket.refusedPrefix.Store("PUT /backups/wisp/snapshots/")
	cluster.requireFailure("the request to S3 failed", "backup", "create", bucketLocation)
	cluster.requireFailure("has no complete snapshot", "backup", "list", bucketLocation)
	bucket.refusedPrefix.Store("")
	require.Zero(t, cluster.createBucketSnapshot().CopiedBytes, "the interrupted run has copied the packs")

	for blob := range bucket.client.ListObjectsIter(t.Context(), "backups", minio.ListObjectsOptions{Prefix: "wisp/packs/", Recursive: true}) {
		_, err := bucket.client.PutObject(t.Context(), "backups", blob.Key, strings.NewReader(strings.Repeat("x", int(blob.Size))), blob.Size, minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	cluster.requireFailure("damaged", "backup", "verify", bucketLocation)
	require.Positive(t, cluster.createBucketSnapshot().CopiedBytes)
	cluster.requireSuccess("backup", "verify", bucketLocation)

	other := startCluster(t, t.TempDir(), "--nodes", "1")
	other.environment = bucket.environment
	other.requireFailure("belongs to cluster", "backup", "create", bucketLocation)

	// A refusal is no damage, which would make the restore leave out the untagged version.
	bucket.refusedPrefix.Store("GET /backups/wisp/packs/")
	cluster.emptyDisk()
	cluster.requireFailure("the request to S3 failed", "backup", "restore", bucketLocation)
	bucket.refusedPrefix.Store("")
	cluster.requireSuccess("backup", "restore", bucketLocation)
	cluster.requireSuccess("backup", "confirm")
	cluster.requireSuccess("fsck")
	require.Contains(t, cluster.requireSuccess("image", "list", "--json"), untagged.Digest)
	waitForImage(cluster.pushFile("third", "app:stable"), robot)

	source := "docker://" + strings.TrimPrefix(cluster.Nodes[0].Endpoint, "https://") + "/app:stable"
	output, err := exec.CommandContext(t.Context(), skopeo, "copy", "--insecure-policy", "--src-tls-verify=false", "--src-creds=user:"+cluster.AdminToken, source,
		"oci:"+filepath.Join(t.TempDir(), "image")).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
