package io.lazyjoin.spark.execution

import java.io.{BufferedInputStream, IOException}

import scala.jdk.CollectionConverters._

import io.lazyjoin.spark.cluster.{Client, Command, LazyJoinException}
import org.apache.arrow.memory.RootAllocator
import org.apache.arrow.vector.ValueVector
import org.apache.arrow.vector.ipc.ArrowStreamReader
import org.apache.arrow.vector.types.pojo.{ArrowType, Field, FieldType, Schema}
import org.apache.spark.{TaskContext, TaskKilledException}
import org.apache.spark.sql.types._
import org.apache.spark.sql.vectorized.{ArrowColumnVector, ColumnarBatch, ColumnVector}

/**
 * Reads some segments as the Arrow stream of `lazyjoin cat`, which turns to another copy if one is
 * lost. It yields all of their rows, or throws. A batch is valid until the next one is asked for.
 *
 * @param arguments those of `cat`
 * @param rows how many to expect, unless a filter leaves that to the command
 */
private[spark] final class SegmentReader(
    client: Client,
    arguments: Seq[String],
    rows: Option[Long],
    shape: BatchShape,
    task: TaskContext)
    extends Iterator[ColumnarBatch]
    with AutoCloseable {

  private val command = new Command("cat" +: arguments, client.environment, keepsOutput = true)
  private val allocator = new RootAllocator
  private val stream = new ArrowStreamReader(new BufferedInputStream(command.output), allocator) {
    override protected def readSchema(): Schema = shape.withText(super.readSchema())
  }
  private var rowsRead = 0L
  private var isLoaded, hasEnded = false

  /** It is known once the last batch has been read. */
  var fetchedBytes = 0L

  override def hasNext: Boolean = {
    if (task.isInterrupted()) throw new TaskKilledException
    if (!isLoaded && !hasEnded) {
      isLoaded = load()
      hasEnded = !isLoaded
      if (hasEnded) checkEnd()
    }
    isLoaded
  }

  override def next(): ColumnarBatch = {
    if (!hasNext) throw new NoSuchElementException
    isLoaded = false
    val root = stream.getVectorSchemaRoot
    rowsRead += root.getRowCount
    val vectors = shape.positions.map[ColumnVector](it => new LentVector(root.getVector(it)))
    new ColumnarBatch(vectors.toArray, root.getRowCount)
  }

  /** If the stream breaks off because the command has failed, the command's error says why. */
  private def load(): Boolean =
    try stream.loadNextBatch()
    catch {
      case error @ (_: IOException | _: IllegalArgumentException) =>
        if (command.hasEndedWithin(millis = 5000)) command.result()
        throw error
    }

  private def checkEnd(): Unit = {
    val result = command.result()
    val expected = rows.getOrElse(result.get("rows").asLong)
    fetchedBytes = result.get("transferred_bytes").asLong
    if (rowsRead != expected) throw new LazyJoinException(s"read $rowsRead of $expected rows")
  }

  override def close(): Unit = {
    command.close()
    stream.close()
    allocator.close()
  }
}

/**
 * Spark closes each batch that it has read. But the stream loads its next batch into the same
 * vectors, and a struct that was closed has lost its members. So only the stream closes them.
 */
private final class LentVector(vector: ValueVector) extends ArrowColumnVector(vector) {
  override def close(): Unit = ()
}

/**
 * How the columns of a result become those of Spark's batches.
 *
 * @param types Spark's type for each column of the result
 * @param positions for each column of a batch, its position in the result
 */
final case class BatchShape(types: Seq[DataType], positions: Seq[Int]) {

  /** Strings have travelled as bytes, which Arrow lays out in the same way. */
  def withText(schema: Schema): Schema = new Schema(withText(schema.getFields, types))

  private def withText(fields: java.util.List[Field], types: Seq[DataType]): java.util.List[Field] =
    fields.asScala.zip(types).map { case (field, dataType) =>
      val children = dataType match {
        case array: ArrayType => Seq(array.elementType)
        case map: MapType =>
          Seq(new StructType().add("key", map.keyType).add("value", map.valueType))
        case struct: StructType => struct.map(_.dataType)
        case _ => Nil
      }
      val arrowType = if (dataType == StringType) ArrowType.Utf8.INSTANCE else field.getType
      val fieldType = new FieldType(field.isNullable, arrowType, null)
      new Field(field.getName, fieldType, withText(field.getChildren, children))
    }.asJava
}
