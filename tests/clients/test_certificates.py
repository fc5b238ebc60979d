"""The self-signed certificates that `openssl req -x509` makes."""

from contextlib import nullcontext

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command, run_plimsoll
from harness.programs import require_program

PASSWORD = "admin-password"


def create_certificate(path, key_options="-newkey rsa:2048", address="127.0.0.1", command_prefix=()):
    """Write the certificate to `path`, and return the options that make a coordinator present it."""
    options = f"req -x509 -nodes -subj /CN=plimsoll -addext subjectAltName=IP:{address} {key_options}"
    key_path = path.with_suffix(".key")
    run_command(
        *command_prefix, require_program("openssl"), *options.split(), "-out", path, "-keyout", key_path
    )
    return [f"--tls-certificate={path}", f"--tls-key={key_path}"]


def start_coordinator(directory, arguments):
    config = ClusterConfig(worker_count=0, admin_password=PASSWORD, coordinator_arguments=arguments)
    return Cluster(config, directory)


def run_shell(cluster, path):
    options = [f"--port={cluster.port}", "--user=admin", f"--tls-ca={path}"]
    return run_plimsoll("sql", *options, "SELECT 1", check=False, environment={"PGPASSWORD": PASSWORD})


def test_shell_accepts_only_the_self_signed_certificate_that_it_trusts(tmp_path):
    create_certificate(other_path := tmp_path / "other.pem")
    with start_coordinator(tmp_path, create_certificate(path := tmp_path / "own.pem")) as cluster:
        cluster.connect(sslmode="verify-full", sslrootcert=str(path)).close()
        result = run_shell(cluster, path)
        assert result.returncode == 0, result.stderr
        assert "invalid peer certificate" in run_shell(cluster, other_path).stderr


@pytest.mark.parametrize("fault", ["expired", "not valid for name"])
def test_shell_refuses_an_invalid_self_signed_certificate(tmp_path, fault):
    options = (
        {"command_prefix": [require_program("faketime"), "2020-01-01"]}
        if fault == "expired"
        else {"address": "127.0.0.2"}
    )
    with start_coordinator(tmp_path, create_certificate(path := tmp_path / "own.pem", **options)) as cluster:
        assert fault in run_shell(cluster, path).stderr


@pytest.mark.parametrize(
    ("options", "is_valid"),
    [
        ("-addext extendedKeyUsage=clientAuth", False),
        ("-addext extendedKeyUsage=critical,clientAuth", False),
        ("-addext extendedKeyUsage=clientAuth,serverAuth", True),
        (f"-addext extendedKeyUsage=serverAuth,2.25.{1 << 127}", True),
        (f"-addext 1.2.3=ASN1:UTF8String:x -set_serial 0x{'7f' * 32}", True),
    ],
)
def test_shell_checks_the_purpose_of_a_self_signed_certificate(tmp_path, options, is_valid):
    options = f"-newkey rsa:2048 {options}"
    with start_coordinator(tmp_path, create_certificate(path := tmp_path / "own.pem", options)) as cluster:
        result = run_shell(cluster, path)
        assert (result.returncode == 0, "InvalidPurpose" in result.stderr) == (is_valid, not is_valid)


@pytest.mark.parametrize(("digest", "has_binding"), [("sha384", True), ("sha512", False)])
def test_channel_binding_depends_on_the_signature_algorithm(tmp_path, digest, has_binding):
    key_options = f"-newkey ec -pkeyopt ec_paramgen_curve:P-384 -{digest}"
    with start_coordinator(tmp_path, create_certificate(tmp_path / "own.pem", key_options)) as cluster:
        cluster.connect(sslmode="require").close()
        with (
            nullcontext() if has_binding else pytest.raises(psycopg.OperationalError, match="channel binding")
        ):
            cluster.connect(channel_binding="require").close()
