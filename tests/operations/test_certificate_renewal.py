"""A renewed certificate takes effect without a restart, on every client port."""

import signal
import ssl

import trustme

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until


def test_new_connections_get_the_renewed_certificate(tmp_path):
    chain_path, key_path, authority_path = (tmp_path / f"{name}.pem" for name in ("chain", "key", "root"))
    authority = trustme.CA()
    old, new = trustme.CA().issue_cert("127.0.0.1"), authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(authority_path)
    old.cert_chain_pems[0].write_to_path(chain_path)
    old.private_key_pem.write_to_path(key_path)
    arguments = [f"--tls-certificate={chain_path}", f"--tls-key={key_path}"]
    config = ClusterConfig(worker_count=0, admin_password="correct-horse", coordinator_arguments=arguments)
    with Cluster(config, tmp_path) as cluster, cluster.connect() as old_connection:
        [coordinator] = cluster.coordinators

        def is_presented(certificate):
            ports = (coordinator.http_port, coordinator.flight_port)
            presented = {ssl.get_server_certificate(("127.0.0.1", port)) for port in ports}
            return presented == {certificate.cert_chain_pems[0].bytes().decode()}

        new.cert_chain_pems[0].write_to_path(chain_path)
        coordinator.popen.send_signal(signal.SIGHUP)
        wait_until(lambda: "keeping the previous" in coordinator.read_log(), "the wrong key is logged", 10)
        assert is_presented(old)
        new.private_key_pem.write_to_path(key_path)
        wait_until(lambda: is_presented(new), "the new certificate is presented")
        cluster.connect(sslmode="verify-full", sslrootcert=authority_path, channel_binding="require").close()
        assert old_connection.execute("SELECT 1").fetchall() == [(1,)]
