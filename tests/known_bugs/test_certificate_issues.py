"""Valid certificates that a client cannot use."""

import psycopg
from known_issues import BugReproduced, check_equal, deterministic_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command, run_plimsoll
from harness.programs import require_program

PASSWORD = "admin-password"


def start_with_self_signed_certificate(directory, key_options):
    options = f"req -x509 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 {key_options}"
    certificate_path, key_path = directory / "certificate.pem", directory / "key.pem"
    run_command(require_program("openssl"), *options.split(), "-out", certificate_path, "-keyout", key_path)
    arguments = [f"--tls-certificate={certificate_path}", f"--tls-key={key_path}"]
    cluster = Cluster(
        ClusterConfig(worker_count=0, admin_password=PASSWORD, coordinator_arguments=arguments), directory
    )
    return cluster, certificate_path


@deterministic_issue
def test_shell_accepts_a_self_signed_certificate(tmp_path):
    cluster, path = start_with_self_signed_certificate(tmp_path, "-newkey rsa:2048")
    with cluster:
        cluster.connect(sslmode="verify-full", sslrootcert=str(path)).close()
        options = [f"--port={cluster.port}", "--user=admin", f"--tls-ca={path}"]
        result = run_plimsoll("sql", *options, "SELECT 1", check=False, environment={"PGPASSWORD": PASSWORD})
    check_equal(result.returncode and result.stderr, 0)


@deterministic_issue
def test_channel_binding_works_with_ecdsa_and_sha_512(tmp_path):
    cluster, _ = start_with_self_signed_certificate(
        tmp_path, "-newkey ec -pkeyopt ec_paramgen_curve:P-384 -sha512"
    )
    with cluster:
        cluster.connect(sslmode="require").close()
        try:
            cluster.connect(channel_binding="require").close()
        except psycopg.OperationalError as error:
            raise BugReproduced(error) from error
