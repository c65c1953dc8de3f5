import java.io.File;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.metrics2.lib.MutableCounterLong;

/** Runs a real name node and three data nodes in a folder, and prints the URLs of HDFS and WebHDFS. A `k` stops a data node. It ends when its input does. */
public class MiniHdfs {
    public static void main(String[] arguments) throws Exception {
        Configuration configuration = new Configuration();
        // Small blocks make the large test file span several.
        configuration.setLong("dfs.blocksize", 4 << 20);
        // Otherwise the name node itself may give a block fewer replicas, whoever writes it.
        configuration.setBoolean("dfs.namenode.redundancy.considerLoad", false);
        try (MiniDFSCluster cluster = new MiniDFSCluster.Builder(configuration, new File(arguments[0])).numDataNodes(3).build()) {
            cluster.waitActive();
            int webPort = cluster.getNameNode().getHttpAddress().getPort();
            System.out.println("hdfs://127.0.0.1:" + cluster.getNameNodePort() + " http://127.0.0.1:" + webPort);
            for (int command; (command = System.in.read()) >= 0; ) {
                if (command == 'k') {
                    cluster.stopDataNode(0);
                    continue;
                }
                System.out.println("replicas " + total(cluster, "blocksWritten") + " " + total(cluster, "fsyncCount"));
            }
        }
    }

    /** The data nodes publish their counters only seconds later. */
    static long total(MiniDFSCluster cluster, String counter) throws Exception {
        long total = 0;
        for (var node : cluster.getDataNodes()) {
            var field = node.getMetrics().getClass().getDeclaredField(counter);
            field.setAccessible(true);
            total += ((MutableCounterLong) field.get(node.getMetrics())).value();
        }
        return total;
    }
}
