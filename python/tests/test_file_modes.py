import tensorkeel as tk


def test_a_start_hides_the_files_that_an_earlier_release_left_readable() -> None:
    with tk.LocalCluster(3) as cluster:
        cluster.connect(0).publish("model", "1", {"weights": b"1"})
        cluster.stop()
        files = [cluster.data_dir(0) / name for name in ("lock", "watermark", "watermark.note")]
        for file in files:
            file.chmod(0o644)

        cluster.start()

        assert [file.stat().st_mode & 0o777 for file in files] == [0o600] * 3
